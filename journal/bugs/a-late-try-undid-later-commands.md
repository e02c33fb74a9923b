# A late try undid later commands

**Found by** independent reviews of leaders and of the operator's tools.

**How it showed.** After a 5 s blip between an operator and the leader, a quota went back from 258 to 229, and a secret from its new value to its old. Every command had succeeded.
One `token create` left two admin tokens when the leader died. With the controller paused, `token revoke` of a mistyped id succeeded.

**Cause.** Nothing tied a command's tries together. TCP delivered one that the client had given up, and the leader carried it out. Each try of `token create` drew a new id.
The client could not know whether an earlier try had deleted something, so it took any 404 after a doubtful try for success.

**Fix.** [An id and a stamp in each try](../commands-are-carried-out-once.md), which also has the rejected options and the costs. A token's id follows from the call's.
A repeated removal succeeds because the leader has its receipt. Looking the name up before each `DELETE` would have cured only that symptom.

**Tests.** `a_try_that_was_given_up_undoes_no_later_command`, `a_repeat_gets_its_commands_outcome_and_undoes_nothing_that_came_between`,
`a_repeat_makes_no_second_fork_and_touches_no_later_program_or_revision`.
