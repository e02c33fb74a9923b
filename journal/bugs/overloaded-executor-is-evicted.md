# An overloaded executor was evicted for not reaching a journal that was there

**How it showed.** `benchmarks/surge.py` with 300 programs, on a debug build and two cores that other work shared. In two runs, six executors were evicted as unable to reach the
journal, and users waited for over 30 s. The second run was watched. The journal nodes accepted connections within 2 ms, and before three of its four evictions the
executor's I/O thread had stopped running, and was asleep on a lock.

**Cause.** Only in part known. Every 10 s the allocator was trimmed on a background thread, which holds the allocator's locks, and at that priority can wait for a core for over a second.
Several of the stalls began as a trim was due. No stack was taken, so that is the evidence.

**Fix.** The trim runs at the priority of the I/O threads.

**What remains.** One more run had one such eviction, between two trims. Background threads take other locks that the I/O threads need: the scheduler's, and the allocator's
whenever they allocate. And the probe of the journal runs on the I/O threads, so whatever holds those up for a second looks like a cut.

[A test showed](../../known-issues/fixed/overloaded_executor_is_evicted.py) a healthy executor being evicted, with 100 programs and 40 other processes on one core. There the reason is that
it fell silent, or had stopped following orders. In a run like it, users then waited for 32 s. No small load has reproduced the eviction for not reaching the journal, so that has no test of its own.

**Test.** `memory_is_trimmed_at_the_priority_of_the_threads_that_wait_for_that`. It checks the priority, and makes no overload.

**Cost.** A trim goes ahead of guests. Not measured.

## The second fix

Priorities cannot help where the kernel shares a core among sessions or containers first: the whole executor waits. But heartbeats now say [how late they are](../slow-executors.md).
While most executors keep being paused, each of those has 20 s for every timeout, since its programs would be no better off elsewhere.

The test evicted an executor of 67907d9 after 70 s, and none of the new build in 170 s (one run each, on a busy machine).

**Cost.** An executor that really dies in such a cluster is waited for 20 s, unless its connection drops. **What remains.** Users of a cluster that is far short of CPU still wait for it.
The eviction for not reaching the journal was never reproduced, and is covered only if heartbeats were late too.

## It failed once more, on a shared core

In one full run on 20 cores, beside other builds and tests, the test evicted an executor after 52 s, which "had stopped following orders". Workers on both executors had been killed just before, for neither answering nor running. The test picks any core, so it had more competitors than its own 40.

To tell a regression from that, it was run with 70 competitors on cores of their own, six times for each build.

| Build | Held | Evicted, or a user was reset | No verdict in five minutes |
|---|--:|--:|--:|
| 0.5.0 | 1 | 4 | 1 |
| The build that had failed | 4 | 2 | 0 |

So both builds fail a little past the test's load, and the new one no sooner. The test is unchanged.

**A lead,** from reading only. The supervisor's loop in `executor/src/boot.rs` prefers ticks and its programs' news to orders. On a starved core the news may never run out, and an order would then wait for good while the executor is working.

**That lead is now closed off.** Orders that have waited for a whole tick go ahead of ticks and news, until all that were waiting have been followed. A tick alone could starve them: its next one is due 250 ms after the last began, and on a starved core it takes longer than that.
