# Running a tick's workers on one core (not kept)

**The idea.** Linux wakes each worker on an idle core, whose caches have none of its code. All of a module's workers share their machine code, at the same addresses. If they
ran one after another on one core, only the first would run cold, and nobody would pay for waking the other cores.

**The experiment.** A script set the affinity of a running cluster's threads, so there is no code to keep. 344cd7b9, `tool-loop-dense` with 200 programs of 2 to 4 MB, on ten cores of a busy machine.
Each setting had two windows of 7 s, in turn. µs an event:

| Each executor's threads | Guests' threads | I/O threads | Anchors, to show the drift | p50, ms |
|---|---|---|---|---|
| Anywhere | 249, 227 | 142, 128 | 51, 47 | 14.2, 14.4 |
| Workers on two cores | 197, 220 | 115, 134 | 44, 49 | 14.7, 14.0 |
| Workers on one | 186, 195 | 119, 117 | 44, 44 | 14.9, 14.8 |
| Workers and I/O threads on one | 203, 205 | 100, 100 | 49, 46 | 14.2, 14.1 |

Allowing for the drift, that is 20 to 30 µs from the workers and 30 from the I/O threads, of about 700. [One I/O thread](one-io-thread.md) aims at the second part.

**Why it is not built.** We had hoped for 60 to 80 from the workers. Most of what is cold seems to be each guest's own data, which no packing shares. For 4%, an executor would have to
choose cores that its neighbours have not, size the set by its load, and free each worker as soon as it computes. Every mistake there is a user who waits behind another's garbage collection while cores are idle.
