# The first executor back from an outage got every program

**Found by** an independent review of the limits.

**How it showed.** Five executors of one core carried 75 programs, and all five were killed. One was started again, and the others 3 s later. All 75 programs were assigned to the first, and 72 users waited for over 30 s beside four idle executors.
With 150 programs, that executor was evicted for its own restores.

**Cause.** The leader waited 500 ms for more executors, and then gave every program to whoever was there, since a failover had no limit and asked for no memory. An executor begins every restore at once. Nothing took a restore away while it made any progress.

**Fix.** Programs that have no standby left wait in one line, and an executor is given only what it can soon finish and has memory for. [Pacing restores](../pacing-restores.md) has the rules, and what else was weighed.

In the same case, with a development build on cores of its own, the last user was answered 11.0 s after every executor was up, and each executor ended with 14 to 16 programs. With 150 programs of half the work it took 12.6 s, and each ended with 28 to 31. Each ran once.

**Tests.** The simulation's `StaggeredReturn` has restores that take time, and `controller/src/cluster/tests/restores.rs` has thirty executors that return one by one, after an outage or a partition, with and without changes of leader.

**Cost.** A program with no standby may wait for a few commits more. When no executor has the memory for a victim, it now waits, where it used to be restored and have the largest programs there stopped.
