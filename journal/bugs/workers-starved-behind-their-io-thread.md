# Workers starved behind their own I/O thread

**Who found it.** [The check of 0.4.0's promises](../promise-check-for-0.4.0.md#the-unexplained-stalls-are-starvation).

**How it showed.** On cores that other sessions shared, users stalled for up to 22 s with no fault. One guest waited 3.7 s for the lock of its memory map, while its capture was runnable and never ran.

**Cause.** The kernel splits a session's or a cgroup's share among its threads by weight, whichever cores they are on. The I/O thread counts even while it only waits for a core, which it did for two thirds of the time.
Two busy threads of one session show it, on two cores with four other sessions each. These are single runs of 6 s.

| Niceness of the first, and the second | The second's share of a core | Its longest wait |
|---|---|---|
| -10, 15: a capture, as it was | 0.13% | 5.45 s |
| -10, 10: a guest | 0.28% | 1.87 s |
| **-10, 0** | 2.4% | 0.18 s |
| 0, 10 | 2.3% | 0.48 s |
| 0, 0 | 11% | 0.06 s |

**Fix.** No job runs below a usual guest, in a worker or in the executor. A worker reads from the kernel how long its guest has waited for a core. After 300 ms or more for one time slice, all its threads run at 0 for a minute.
A guest that never blocks, or whose captures are slow, goes only to 5, so that it outruns neither its drafts nor the executor's other threads.

**Attempts.** Twelve guests with light users showed nothing, since the I/O thread was seldom runnable. With 24 streaming harnesses and eight busy loops on three cores, threads were given other priorities from outside, one run each.
The worst stall was 2.7 s as it was, 2.9 s with only the jobs at 10, 1.9 s with the I/O thread at 0, and 1.6 s with all of the workers at 0.
We did not lower the I/O thread, which must outweigh dozens of restores in a failover. A session for the workers would do nothing under a cgroup.

**After the fix,** old and new ran side by side with eight harnesses, at load averages of 140 to 216. Their worst stalls were 6.0, 0.8 and 7.0 s, against 6.0, 2.2 and 2.4. That is too noisy to show a gain, so the case for the fix is the table.

**Test.** `a_guest_that_has_waited_long_for_a_core_weighs_more_for_a_while_and_its_jobs_no_less`.

**Cost.** On full cores a capture or a merge takes as much as a guest, not a third. That was not measured. A worker has one more descriptor, and reads it up to five times a second.
The first long wait is still suffered, and no priority makes up for cores that are not there.
