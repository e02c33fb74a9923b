# The tail of an event's delay

**The problem.** With a short tick, even a relay of a few hundred lines of C had a p99 of 9 to 13 ms, at a median of 4.5. The suspects were bookies' syncs, Java's warm-up and Tokio's timers.

**The method** is that of [the tick](a-tick-that-follows-the-load.md), whose first commit has the scripts. Each node noted how long its stages took, and `perf sched` showed who had the core while a thread waited for it.
The load was 80 relays at 200 events a second, with no tick, on six cores of a Xeon VM. Each figure is from one run.

| Cause | Evidence | |
|---|---|---|
| Tokio's timers | A tick was late by 0.7 ms at the median, and by 1.3 to 2.7 at p99. | Its alarm and the log's are precise now. That was a constant, more than a tail. |
| **Java's warm-up, by taking cores** | Each second's p99 was 31, 56 and 33 ms in the first three seconds of load, 3 to 21 in the next thirteen, and **3 to 5 from then on.** In the 14th, 136 of 26,000 waits of a worker for a core took over 2 ms, and Java's compilers had that core for half of their time. They had it for 44 to 92% of the long waits of the bookies' own threads. | It needs bookies on the executors' cores, and ends by itself. The first seconds have the programs' starts too. |
| **The disk** | That run's stores were in memory, where a commit took 0.4 ms, and 1.4 at p99. On the disk, which builds were using too, it took 0.9 and 3.6. Each second's p99 then stayed at 5 to 11 ms, and was mostly within 3 ms of its slowest commit. | See below. |
| **A kernel that does not use an idle core** | In a third of those long waits, another of the cluster's cores was idle for half of the wait. In some stretches the median doubled, and in one run it was 13 to 84 ms with half the cores idle. | We infer that overloaded cores elsewhere in the same cache domain stop Linux from looking for idle ones. That was not confirmed. |

So on warm bookies with a quiet disk, the relay's p99 is 3 to 5 ms. Go's is 7 to 12, and natively 0 to 5. That difference was not traced: collections and captures are the likely causes.

## What did not help

**The scheduler's settings.** 80 Go agents, on seven cores, had a p99 of 7 to 12 ms. Each of these was tried for two windows of 3 s, and none was clearly better:
workers with a slice of 300 µs; those, allowed to preempt; short slices for the I/O thread, the anchor and the bookies; workers at a niceness of 0; Java's compilers in the idle class. That last was tried when they had nearly finished.

**Priorities for the disk,** so that the journal's syncs would not wait behind checkpoints. The disk's scheduler was `mq-deadline`, which honours them. One thread overwrote and synced 4 KB, beside four that wrote and synced 2 MB at a time. Two runs:

| | The small sync: p50, ms | p99 | The others' MB/s |
|---|---|---|---|
| Alone | 0.24, 0.24 | 0.4, 0.5 | |
| All in one class | 3.7, 4.1 | 21, 30 | 1,021, 1,040 |
| The small one in the real-time class | 4.0, 4.2 | 19, 20 | 1,031, 993 |
| The others in the idle class | 4.0, 4.2 | 20, 21 | 1,025, 963 |

The wait is below the kernel's queue. This disk has a write cache and no FUA, so a sync flushes everybody's writes. [Pacing](pacing-by-the-journal.md) had failed already, perhaps for the same reason.
**So a journal's syncs still wait behind checkpoints on a shared disk,** and the remedy is still a disk of its own.
