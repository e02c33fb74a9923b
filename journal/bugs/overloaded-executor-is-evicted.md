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

**That was not the cause.** Orders that have waited for a whole tick now go ahead of ticks and news, since a tick that takes longer than its period could starve them. But the next full run failed in the same way, at a load of over 200.

## The third fix

**Cause.** The supervisor runs on the process's first thread, whose niceness was never set. Guests get absolute ones, down to 0. So it weighed as much as one of fifty ready guests, and a ninth of one if the executor had been started under `nice`, as both failing runs had.
On a core shared 45 ways that is under a tenth of a millisecond a second. The heartbeat and the I/O threads have priorities of their own, so the executor seemed well in every other way.

**Fix.** That thread has a niceness of -5, which what it starts does not inherit. The other threads of its runtime, which drive its timers, get 0 however nice the process began.

| 70 competitors, under `nice`, one core for each run; six minutes | Runs with an eviction |
|---|--:|
| With orders going first | 6 of 6 |
| And with the priority | 0 of 6 |

The script itself was so starved that it gave no verdict in eleven of those runs, so these are counted from the controller's log.

**Test.** `the_thread_that_follows_orders_goes_ahead_of_guests_and_what_it_starts_does_not`, and the script, unchanged. The order of ticks and orders has no test of its own, and no gain was shown for it.

**Cost.** The supervisor's tick goes ahead of guests. Without the privilege to raise priorities, nothing changes.
