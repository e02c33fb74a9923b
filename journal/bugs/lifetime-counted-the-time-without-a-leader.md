# A lifetime counted the time without a leader

**Found by** an independent review of teams and lifetimes. With `idle = "30s"`, a sleeper was deleted after 6 s with a leader and 30 s without.

**The cause.** The executor measures idleness by its own clock. The leader took all of that off the cluster's clock, which had stood still.

**The fix.** The leader believes an executor only for as long as it has itself led without a break (`settle_idle_time`).

**Test.** `what_an_executor_has_counted_without_a_leader_does_not_count`.

**Cost.** A change of leader can put a removal off by as long as the program had slept on its executor, which is an hour at most by default.
