# A program that had moved to an executor which its anchor had never heard of was not brought back

**How it showed.** An independent review aimed a scenario at it. An anchor lost the controllers while there was one executor. More joined, which could not reach it, and the programs were
migrated to one of those. In 13 seeds of 24, a user waited for over 30 s.

**Cause.** An anchor [asked about programs that seem attached](program-moves-out-of-its-anchors-reach.md) only while half of the executors that it knew of lacked it. Only the leader can tell it of those that do not reach it.

**Fix.** An anchor that lost the leader 5 s ago, and has had no list of executors since, names those programs too. It does so through at most three executors at a time, and takes the next three every 3 s,
since some may not reach the leader either. As before, the leader moves only the programs whose owner lacks the anchor.

| Rejected | Why |
|---|---|
| Ask through every executor whenever the leader is lost | At every election, each anchor would send up to 12 million names twice a second, just when the new leader is busiest. |
| Name each program only to the executor that it seems to be on | That one may have lost the program because it is cut off from the leader. |
| Name only programs with unacknowledged input | A user who only listens would still wait. |

**Tests.** `a_program_moves_back_from_an_executor_that_its_anchor_has_never_heard_of` plays the 24 seeds. `programs_that_seem_attached_are_named_only_once_the_leader_has_been_lost_for_long` and
`an_anchor_without_a_leader_names_no_program_twice_on_one_link` hold the rule. `in_a_long_outage_of_the_controllers_few_links_at_a_time_carry_names_and_each_has_its_turn` counts the names for
40,000 programs and 300 executors, over five minutes.

**Cost.** An election of under 5 s costs nothing. After that, an anchor sends each program that has peers there to three executors twice a second: at most 120,000 names a time. Executors drop them while
no controller leads. No format changes.

## What is left

Each turn in which none of the three reaches the leader costs 3 s. An independent review left 39 executors with the anchor, and cut 38 of them off from the controllers and the stores. Users waited for over 30 s.
The journal must be out of their reach too: otherwise they learn within seconds that they were evicted, and close their links.

A shorter search takes more names at a time, and those all reach the leader when only the anchor has lost it. A cure is for an executor to tell its anchors whether it has a leader, which takes a new message.
Meanwhile, `driftwood migrate` to an executor that reaches the anchor should end the wait.

Since executors say when a program has left them, this needs an old owner that is cut off too, and so says nothing ([how that was found](../review-of-the-tests.md)).

**Test.** `expected_failure_an_anchor_soon_finds_the_one_executor_among_dozens_that_reaches_the_leader`.
