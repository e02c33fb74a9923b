# A program that has moved out of its anchor's reach is not brought back

This bug is open.

**How it showed.** In seed 43010248 of the simulation, two executors of three were cut off from an anchor. Before their links had timed out, a program was migrated from the third to one of them.
Its user at that anchor waited for over 30 s.

**Cause.** When most executors lack an anchor, [only the programs that it asks for are moved](bug-one-anchor-draws-every-program.md). It asks for those whose link has closed.
This program's last link was its old owner's, which stayed open, and nothing tells an anchor that a program has left an executor.

**Fix.** None yet. The seed passes if an anchor asks for every program that has peers while any executor has no link, which confirms the cause. But that would name
all of a large cluster's programs, through every executor, whenever one died. The old owner could say so on its link, which takes a new message. Meanwhile, `driftwood migrate` to an executor that reaches the anchor should end the wait.

**Test.** `expected_failure_a_program_that_has_moved_out_of_its_anchors_reach_moves_back`.
