# A long sleeper's wake reserved no memory

**Who found it.** A reading of [the design of long sleepers](../long-sleepers.md).

**How it showed.** In the leader's tests, long sleepers of 3 GiB that were asked for together were spread evenly over an executor of 4 GiB and one of 32.

**Cause.** A wake asked for room for no bytes, and reserved none. An executor with no program that is awake gave no average to go by either.

**Fix.** A wake reserves the size of its checkpoint for 10 s, as a move does, and goes where that fits. If it fits nowhere, any executor that is not fully reserved will do.
If all are, it waits 3 s, in which the earlier ones are measured, and then goes by the measurements alone.

**Rejected on paper.** Always requiring the room. A guest loads only the pages that it touches, so a hundred small requests to large sleepers would have waited a minute for memory that nobody used.

**Tests.** `long_sleepers_that_wake_together_go_where_their_memory_fits`, `wakes_beyond_the_memory_wait_until_the_first_have_been_measured_and_no_longer`.

**Cost.** Up to 3 s for a wake, while more is being woken than the cluster has room for. Moves that need room wait for the same reservations.
