# Nodes ignored a corrected clock

**Found by** an independent review of leaders and their faults. The executor's case came from looking for the same mistake elsewhere.

**How it showed.** A controller started ten minutes behind, and its clock was set right two seconds later. For the rest of its life expired tokens worked,
long sleepers' alarms were ten minutes late, and events and the audit log had wrong times, all under a green `status`.
On an executor whose clock was set forward, an idle program's alarm was late by as much.

**Cause.** A controller read the wall clock once and counted on, so one number served as both date and timeout. An executor turned an alarm into an uptime
when the program blocked, and looked again only at its next input.

**Fix.** `protocol/src/wall_clock.rs` keeps the two apart. A leader reads the wall clock with every batch of inputs, and an executor in every tick, after which
it has its programs work their deadlines out again. The hard part is what a *wrong* step may not do:

| What goes by time | Clock | After a step, or under a new leader |
|---|---|---|
| Tokens' expiry, alarms, and the dates that operators see | Wall | They follow at once. An alarm's request and its removal are one chunk, so it cannot ring twice. |
| Deleting reservations, expired tokens, ended boots and ephemeral nodes | Both | `has_passed` makes the whole grace begin again. Before, a new leader whose clock was ahead deleted them at once. |
| Back-offs and the hour after `migrate`, which count from a date in the record | Wall | A date that is yet to come counts as the moment of the step, so no program waits for the clock to catch up. |
| An anchor's drain | Wall | Its deadline is shifted by a step. A new leader still reads it by its own clock. |
| `[lifetime]`, long sleepers' timers, timeouts | Steady | Nothing changes. |
| The stamps that make a command run once | None | They are serials of the audit log. |

With that alone the reproduction still failed: the expired token worked until the very moment of the correction. A ttl is a length of time, so from level 3 on it is also counted
on [long sleepers' clock](a-long-sleepers-timer-lost-each-outage.md), and a token ends by whichever comes first.

**Rejected.** At first the executor only ran the program again. That rang an alarm which the step had made due, and left a later one late, since the guest's own clock had not been refreshed.
Letting the one clock jump would have set off every timeout at once. Deleting expired tokens in each tick would keep a clock that is set back from reviving them,
but one that is ahead for a moment would then destroy every token that has a ttl.

**Cost.** Those four kinds of record stay for up to their grace, an hour at most, after each change of leader. Below format level 3, while the leader's clock is behind, tokens last longer by as much.

**Tests.** `a_token_does_not_outlive_its_ttl_under_a_leader_whose_clock_is_behind`, `tokens_alarms_and_events_go_by_the_wall_clock_once_it_has_been_corrected`, `a_clock_that_is_ahead_for_a_while_deletes_nothing_and_shortens_no_drain`,
`an_alarm_follows_a_clock_that_was_set_forward_and_fires_no_second_time_if_that_is_undone`.
