# The simulated store gave a large layer 256 bytes at a time

**Found by** seed 101 of `Changes`, which took a new course after other fixes: an upgrade waited for 60 s with no fault, since its checkpoint was not stored.

**Wrong guesses.** That the new proof before a drop held a scheduler's ticket which the download needed, and then that a future which nobody polled held a unit's lock. Tracing showed steady progress instead.

**The cause** was the simulation's model. It shrinks the store's stride to as little as one request of 256 bytes at a time, so that its tiny layers are paged in at all. But a flood had left this program with layers of 0.9 and 2.3 MB,
on an executor with no cache, which must read them before it builds on them. At 32 kB/s that takes 100 s. The smallest real stride is a thousand times larger.

**The fix.** A download takes larger steps where it would need over 128 requests for 32 MiB, which no real stride does. Layers and reads of under 64 KiB are paged in the simulation exactly as before. An independent review confirmed that no seed, fault, limit or check has changed.

**Not chosen.** A larger stride in the simulation, which would have ended the paging of its usual layers. Reading such layers whole in the product, which would take restores' places to suit a test.
