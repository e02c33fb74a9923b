# An anchor that the leader did not hear either still drew every program

**How it showed.** Only one executor of four reached an anchor, and the leader did not. All sixteen programs were moved to that executor.

**Cause.** [The earlier fix](bug-one-anchor-draws-every-program.md) moves only the programs that such an anchor asks the leader about, and this one could not ask.

**Fix.** An anchor that has lost the leader names those programs on each of its links, twice a second, and the executors pass that on. So it no longer matters whether the leader hears it.

**Tests.** `an_anchor_that_the_leader_does_not_hear_either_draws_only_the_programs_that_it_waits_for` and `an_anchor_that_has_lost_the_leader_tells_executors_which_programs_it_waits_for`.

**Cost.** A new message on links, and a new report. The first user to reach a program through such an anchor waits about 2 s for its move.
