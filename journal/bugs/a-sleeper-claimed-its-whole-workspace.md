# A sleeper claimed its whole workspace, and was never woken

**Found by** an independent review of [the reserving of memory](../reserving-memory.md), within the hour. No release had it.

**How it showed.** An executor of 800 MiB had 570 in use by programs that never sleep. A sleeper with a file of 140 MiB in `/workspace`, which no turn read, was not woken, though its wake takes 2.5 MiB. Meanwhile the executor counted as short of memory, and refused starts.

**Cause.** A program that had run on the executor claimed what its worker last reported, which is its heap and its files. One that was taken over asleep claimed only its heap.

**Fix.** Both claim the heap, as the last capture has it.

**Test.** `a_sleeper_will_claim_its_heap_and_not_its_files`, which was not seen to fail.

**Cost.** A turn that reads all its files takes memory that was not reserved, as one that grows does.

## What is left

A sleeper whose heap would take its executor to 90% still waits, however little of it a turn would touch, unless another executor stays under 75% with it. That takes a heap of over a twentieth of the executor, beside programs in use that fill 65 to 85%.
Letting it in alone after a while was weighed. A guest that does touch its heap would then pass 95%, where programs in use are stopped, or even 100%. The cure is to learn what each program's wakes really take, which needs a measurement of each worker.
