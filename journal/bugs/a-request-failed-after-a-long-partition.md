# The first request to a journal or store node failed after a long partition had ended

**How it showed.** An independent review found it in [the change that added keepalive](a-spare-ledger-missed-a-reboot.md), before any release. After a partition of over 65 s,
a client's first request to a healthy node would fail at once with "timed out". That costs a retry, and never a right answer.

**The cause.** A request that fails on an idle connection is sent again on a new one, unless it has timed out. A socket that keepalive has ended gives that same kind of error.

**The fix.** Only the request's own time limit rules out the new connection.

**Test.** `an_idle_connection_that_expired_in_an_earlier_partition_is_replaced`, on a stream that gives the socket's error. `a_silent_bookie_costs_one_time_limit_and_not_two` holds what was right before.
