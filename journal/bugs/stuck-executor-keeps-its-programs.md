# An executor that stopped following orders kept its programs, under a green status

**How it showed.** Found by reading. One task follows the leader's orders, and heartbeats and the log have threads of their own. If that task
hung, the executor looked well. Programs that were placed on it never started, and none could be moved off it or stopped.

**Cause.** [The rule for stalls](stalled-restore-is-never-taken-back.md) covered restores and wakes, but not the task that begins and reports them.

**Fix.** The same rule: that task makes progress whenever it carries out an order or finds none waiting. The heartbeat's thread counts the probes
since, so a pause of the whole process is no stall. After 8 s `status` says so, and the executor gets nothing new. It could not release a program
to a rival, so it is evicted and its log is sealed, if another executor can take its programs.

**Tests.** `an_executor_that_stops_following_orders_says_so_while_its_log_goes_on`,
`an_executor_that_follows_no_orders_loses_its_programs_once_another_can_take_them`.

**Cost.** Programs that were running well on such an executor fail over too. It joins again only once the task goes on, or it is restarted.
Level 1 gains a field of the vitals, and a cause of eviction.
