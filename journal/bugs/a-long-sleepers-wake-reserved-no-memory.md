# A long sleeper's wake reserved no memory

**Who found it.** A reading of [the design of long sleepers](../long-sleepers.md).

**How it showed.** In the leader's tests, long sleepers of 3 GiB that were asked for together were spread evenly over an executor of 4 GiB and one of 32.

**Cause.** A wake asked for room for no bytes, and reserved none. An executor with no program that is awake gave no average to go by either.

**Fix.** A wake reserves the size of its checkpoint for 10 s, as a move does, and goes where that fits. If it fits nowhere, any executor that is not fully reserved will do.
If all are, it goes by the measurements alone.

**The first version waited** 3 s for those. An independent review showed that files which are never read filled the reservations of an almost empty executor. Every user then waited 3 s, and timers, which come after users, never fired.

**Rejected on paper.** Always requiring the room. A guest loads only the pages that it touches, so a hundred small requests to large sleepers would have waited a minute for memory that nobody used.

**Tests.** `long_sleepers_that_wake_together_go_where_their_memory_fits`, `no_wake_waits_for_memory_that_is_only_reserved`.

**Cost.** Moves that need room wait for these reservations.
