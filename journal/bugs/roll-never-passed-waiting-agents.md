# A roll never passed three agents that awaited an approval

**Found by** an independent review that worked as an agent's author would.

**How it showed.** Of twelve sound agents, the three oldest answered 503 when they were asked for their state, as the manual says. `upgrade --app` upgraded nobody, in every run, and said "fix the code".

**Cause.** "Never between turns" counted as a failure of the new code. A roll began with three programs, and each run took the same three.

**Fix.** The [rollout](../rollouts.md) lives in the controller, where a busy program waits and takes no place from the others. Three programs that really refuse have the same effect, so those go last in the next rollout.

**Tests.** `a_rollout_passes_busy_programs_and_each_takes_the_revision_when_its_turn_ends`, `a_rollout_stops_for_good_after_three_failures_and_the_next_begins_with_other_programs` and `a_busy_program_is_listed_and_takes_the_revision_after_the_command_has_returned`.

**What is left.** Only the leader that has seen a refusal remembers it.
