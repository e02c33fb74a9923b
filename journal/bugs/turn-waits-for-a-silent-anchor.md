# A turn that is tied to a silent anchor waits about 35 s (open)

**How it shows.** A program's answer has begun to stream through an anchor, which then goes silent. A user at another anchor waits about 35 s for the turn's error.

**The cause.** An anchor is [declared dead](living-anchors-declared-dead.md) only after more than 30 s of silence, and until then its streams wait.

**Why no fix is possible.** Take two anchors that go silent at the same moment. One has lost power, and the other is paused and comes back just short of 30 s later. Until then, every other node sees the same of both.
The second must lose no connection, the model's stream included (guarantees 5 and 8), so nothing may be broken before 30 s. For the first, the error would have to have reached the user by then. Both cannot hold.

| Option | Why not |
|---|---|
| Break only the answers, after 20 s, and leave the anchor's users alone | It resets a living anchor's connection, and turns a stall into a failed turn that has been paid for. |
| Send the effect again through another anchor | The guest has read part of one answer, and would be given the rest of another. |
| Send each turn's calls through its own user's anchor | The host cannot tell which user a call is for. That user's turn would end with the anchor, but a turn with no user would wait all the same. |
| Reach the verdict sooner after the 30 s | It would save some of the 5 s, and the stall would still be over 30 s. |

So the 30 s give way, and [guarantee 8](../../docs/guarantees.md#8-a-failover-is-a-pause-of-at-most-30-s) says so. `known-issues/turn_through_a_silent_anchor_stalls_over_30_s.py` shows it.
