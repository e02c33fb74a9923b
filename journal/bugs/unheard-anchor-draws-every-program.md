# An anchor that the leader did not hear either still drew every program

**How it showed.** Only one executor of four reached an anchor, and the leader did not. All sixteen programs were moved to that executor.

**Cause.** [The earlier fix](one-anchor-draws-every-program.md) moves only the programs that such an anchor asks the leader about, and this one could not ask.

**Fix.** An anchor that has lost the leader names those programs on each of its links, twice a second, and the executors pass that on. So it no longer matters whether the leader hears it.

That first fix caused a stall, in seed 30033822 of the simulation. An anchor still heard a leader that did not hear it, so it told nobody else, and a user waited for the
partition to end. It now also tells the executors whenever one of them has no link to it.

**Tests.** `an_anchor_that_the_leader_does_not_hear_either_draws_only_the_programs_that_it_waits_for`,
`an_anchor_that_hears_the_leader_does_so_too_while_some_executor_has_no_link` and `an_anchor_that_has_lost_the_leader_tells_executors_which_programs_it_waits_for`.

**Cost.** A new message on links, and a new report. The first user to reach a program through such an anchor waits about 2 s for its move.
