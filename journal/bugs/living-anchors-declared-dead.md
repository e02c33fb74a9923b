# Living anchors were declared dead, and reset their users

**How it showed.** On real processes, each in a network namespace:

- The leader's machine answered with resets for half a second. Every anchor was declared dead, and all six users were reset.
- Both controllers and one executor were cut off from the rest for 25 s. When that healed, every user was reset, though four had been served throughout.
- An anchor was cut off for 23 s, which is a stall that is allowed. One that had lost the controllers earlier got only 7 s.

**Causes.** The verdict needed only that no executor *said* that it reached the anchor, which also holds when the leader hears none. One refused
connection was proof of death. Only the leader's own 20 s were counted, and not the executors'. A leader that could not commit decided all the
same, and told the anchor before the decision was saved.

**Fix.** One rule, in `cluster/anchor_verdicts.rs`.

- The leader and every executor that it hears must have missed the anchor for over 31 s, or for 5 s while its port refused connections.
- The executors' time counts only while the leader can commit, and hears most executors.
- The anchor is told only once the verdict is saved.
- A new anchor of the same name ends the old at once only if it has the same link address. Otherwise it waits for the verdict.

Effects that can be repeated still leave a silent anchor after 20 s.

**Tests.** `a_leader_that_has_lost_its_executors_declares_no_anchor_dead`, `a_leader_that_hears_few_executors_or_cannot_commit_declares_no_anchor_dead`,
`an_anchor_outlives_any_number_of_short_spells_of_refusals`, `an_anchor_is_not_told_of_a_verdict_that_is_never_saved`,
`a_paused_anchor_lives_until_its_users_would_have_stalled_too_long`, `an_anchor_that_executors_reach_lives_whatever_the_controller_hears` and
`a_namesake_at_another_address_waits_for_the_verdict_on_a_silent_anchor`. The simulation now fails a seed in which a living anchor is evicted
before faults have kept it from some controller and from some executor for 30 s. It had allowed that after 15 s, and asked nothing of the executors.
With real processes, [`programs_leave_the_small_side_of_a_split_network.py`](../../known-issues/fixed/programs_leave_the_small_side_of_a_split_network.py).

**Cost.** A program hears later that its anchor has really gone. These are single runs on a loaded machine, from the fault to the verdict:

| The anchor's machine | Before | After |
|---|---|---|
| refuses connections, as when only the process has died | 0.7 s | 5.8 s |
| is silent, as when it has lost power | 20.6 s | 35.8 s |

A change of leader starts the count again. An anchor that is restarted at its address ends the wait at once, as before. Until the verdict, the program
waits on what cannot be taken from that anchor: a raw connection, an answer that has begun, an effect with `retry = "never"`, and a blocking write to a user there.
After a kill, effects that can be repeated wait the 5 s too. **So a turn that needs a silent anchor can stall for over 30 s, even for a user at another.** Nobody can tell
that anchor from one that is about to come back. The simulation allows such a turn 40 s from the last fault.

While no executor is up, no anchor is declared dead. While an anchor is silent, the leader renews its lease four times a second. No format changes.

A firewall that refused for over 5 s still passed for a death, until [lifelines](firewall-passes-for-an-anchors-death.md).
