# A long sleeper's timer lost each outage

**Found by** [a review of sleepers](../review-of-sleepers-followers-and-answers.md), after which only the promise's limits were widened, and again by an independent review of leaders.

**How it showed.** A timer that came due while the only controller was down rang 43 s after that was back. Outages added up, and so did up to a second for each change of leader.

**Cause.** A new leader took the cluster's clock up where the last had saved it.

**Fix.** Once a second the leader tells executors the time. They count on by their steady clocks, and tell the next leader, which adds what it lacks (`cluster/sleep_clock.rs`).
Each delay on the way makes the figure lower, so the clock still never gains. A tag keeps a late reading from counting once a program has been put away without it.

**Options that lost,** all on paper.

- The difference of two leaders' wall clocks. One that is ahead would ring timers early, which a test and the simulation forbid.
- Counting on in followers. That needs no new message, but does nothing if every controller is down, or there is only one.
- Executors' uptimes, noted by the leader. A report's delay then counts as time gained.
- Adding the outage to the cluster's clock, as a break. `[lifetime]` subtracts the sum of all breaks from any idle time that spans one, so each change of leader would have put removals off
  by every outage so far. Timers have a lead of their own instead, and an outage still counts for no lifetime.

**Cost.** One small order a second to each executor, and a field in the settings and in a backup's catalog. It waits for format level 3.
An outage that no executor outlives is still left out, as it is for every other program.

**Tests.** `an_outage_of_the_controllers_counts_for_a_long_sleepers_timer_and_not_for_a_lifetime`, `a_late_word_of_an_outage_makes_no_timer_early_that_was_set_after_it`.
