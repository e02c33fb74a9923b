# One badly connected anchor drew every program to one executor

**How it showed.** Of four executors, only one reached an anchor that had no users. All sixteen programs were moved to that one, and had no standbys.

**Cause.** An executor that lacked an anchor which any other reached counted as cut off, and was emptied, however many did.

**Fix.** If most executors lack an anchor, they are not emptied, and go on as standbys. The anchor already asks the leader about the programs that its peers wait for.
Only those move, to an executor that reaches it and has memory for them. `status` names the executors that lack it.

An anchor that the leader does not hear either [says so through the executors](unheard-anchor-draws-every-program.md).

**Test.** `an_anchor_that_few_executors_reach_draws_only_the_programs_that_it_waits_for`.

**Cost.** The first user to reach a program through such an anchor waits about 2 s for its move. No format changes.
