# A program that has moved to an executor which its anchor has never heard of is not brought back

This bug is open.

**How it showed.** An independent review aimed a scenario at it. An anchor lost the controllers while there was one executor. More joined, which could not reach it, and the programs were
migrated to one of those. In 13 seeds of 24, a user waited for over 30 s.

**Cause.** An anchor [asks about programs that seem attached](bug-program-moves-out-of-its-anchors-reach.md) only while half of the executors that it knows of lack it. Only the leader can tell it of those that do not reach it.

**Fix.** None yet. All 24 seeds pass if an anchor also asks whenever it has lost the leader, which confirms the cause. But at every change of leader, each anchor would then name all its programs
through every executor, twice a second: up to 12 million names a time at full size, just when the leader is busiest. The old owner could say that the program has left, which takes a new message.
Meanwhile, `driftwood migrate` to an executor that reaches the anchor should end the wait.

**Test.** `expected_failure_a_program_moves_back_from_an_executor_that_its_anchor_has_never_heard_of`.
