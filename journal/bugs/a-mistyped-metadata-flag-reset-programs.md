# One mistyped `--metadata` silently set running programs back

**How it showed.** Counters that had answered 5 answered 1, under a green status. It took one executor with a wrong path in
`--metadata`, or five seconds of a controller with one.

**Cause.** Nothing knew which cluster it belonged to, and three steps then took absence for an answer.

- The executor made its log in the wrong store, and was admitted without anybody looking for that log.
- At its failover, a log that was not there was sealed at position 0.
- The controller found an empty store and led it as a new cluster. Executors obeyed its empty `Sync` and dropped their programs.
  The right controller then assigned the same incarnations to the same boots, which began them again.

**Fix.** A cluster has [an id](a-new-cluster-was-made-over-an-old-one.md), which alone stops both mistakes. Each step is mended too.

| Rule | Test |
|---|---|
| A controller or an executor whose disk and stores name different clusters exits, and names both. | `a_node_with_a_mistyped_store_is_refused_even_with_an_empty_disk` |
| Greetings carry the id. A node passes over another cluster's leader, says so, and keeps what it has. An anchor belongs to the first cluster that it meets. | `a_node_of_another_cluster_is_neither_admitted_nor_told_anything`, `nodes_keep_their_programs_while_another_clusters_controller_has_their_controllers_port`, `a_successor_that_is_pointed_at_another_cluster_is_refused` |
| A new executor is admitted only once the leader has found its log. This also catches a copy of the right store. One whose log is absent is told to boot again, since it may only have waited until that was deleted as an orphan's. | `an_executor_is_admitted_only_once_its_log_is_found` |
| Sealing an absent log is an error, so its programs wait. | `an_absent_log_is_not_taken_for_an_empty_one` |
| An executor that is assigned an incarnation which it has dropped ends its boot. Its log is then sealed and replayed. | `an_incarnation_that_was_forgotten_is_not_started_again` |

A standby names its cluster too, since a draft says only "program 1, epoch 1". An announcement of ports does not: one that
goes astray only keeps programs from those ports for an hour.

**Cost.** A new executor joins one read of the metadata store later, and an executor keeps a few dozen bytes for each program that has left it, up to
a million of them. Not measured. `Hello`, the other greetings, the leader's first message and the standby's have changed, and so have the fixtures.
