# A program that had moved out of its anchor's reach was not brought back

**How it showed.** In seed 43010248 of the simulation, two executors of three were cut off from an anchor. Before their links had timed out, a program was migrated from the third to one of them.
Its user at that anchor waited for over 30 s.

**Cause.** When most executors lack an anchor, [only the programs that it asks for are moved](one-anchor-draws-every-program.md). It asked for those whose link had closed.
This program's last link was its old owner's, which stayed open, and nothing tells an anchor that a program has left an executor.

**Fix.** While at least half of the executors have no working link to it, an anchor asks about every program that has peers there, whether or not it seems attached.
The leader already picks out those whose owner lacks the anchor, so no other program moves, and it does not matter how a program came to its owner. If fewer executors lack the anchor, they are emptied anyway.
Streams and links are not touched: only the question changes.

An executor that gets none of the anchor's large packets keeps dialling, and the anchor accepts each link. So a link that follows one which broke early does not count until it has carried ten pings.

| Rejected | Why |
|---|---|
| The old owner says on its link that the program has left | Format level 1 is frozen, and 0.3.0 hangs up on a message that it does not know. It would help only after `raise-format`. |
| Ask about all programs with peers whenever any executor has no link | Each executor's death would send all those names through every other. |

An anchor that has lost the leader does not learn of new executors that cannot reach it, [so it asks in another way](program-moves-to-an-executor-unknown-to-its-anchor.md).

**Tests.** `a_program_that_has_moved_out_of_its_anchors_reach_moves_back` plays that seed, and 24 of a scenario that aims at this. Without the fix, that seed and 16 of the 24 stall; 10 do if every open link counts as working.
`a_program_that_seems_attached_is_asked_about_only_while_half_the_executors_have_no_link`, `a_program_without_peers_is_not_asked_about_however_few_executors_have_a_link` and
`an_executor_whose_link_broke_early_counts_as_having_none_until_one_lasts` hold the rule.

**Cost.** Such an anchor's list, which it sends twice a second, also names the programs that are attached and have peers there. No format changes.
