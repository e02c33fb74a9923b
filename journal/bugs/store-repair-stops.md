# The store's repair stopped, and objects kept one copy

There were five ways.

| How it showed | Cause | Fix |
|---|---|---|
| While a node crashed at every start, none of its 8 objects got a second copy in 70 s. | Any change to any node cancelled each repairer's work, and began its 20 s of grace again. | The grace runs from when a node's copies were first found in doubt, and outlives changes (`crates/bookkeeper/src/named/agenda.rs`). No change cancels a count or a repair. |
| Found by the new tests, in 2 seeds of 700: the node with the other copy restarted more often than a grace lasts. | Only that node's repairer made the copy. | After a minute, two other nodes' repairers step in. |
| An object with one corrupt copy, and one on a node that never returned, was not written back by the executors that had it. | Reads of it are "unavailable", rightly, and the audit waits those out. Unlisting it only had the audit try another read. | An executor with a good copy writes back what the store nodes have given up on. One without still waits, so no program is given up for it. |
| The scrub never ran while any node restarted now and then. | Every change began its pause again. | It keeps its own schedule. |
| A repairer that was killed stayed dead. | Nothing watched it. | The node's JVM starts it again. |

The last two had been [fixed already](../a-replicated-checkpoint-store.md#what-a-review-found), and their reproductions held.

**Tests.** `crates/bookkeeper/src/named/seeded` runs the real writer, reader and repairers in virtual time, against a model of the index. In each of 60 seeds, four nodes or racks in turn vanish, are wiped, crash at every start,
hang, rot or lose their disks, while another node keeps restarting. Repair must make up for each unaided, no read may be wrong, and green must mean two racks. With real nodes:
`a_layer_whose_last_copy_is_on_a_node_that_never_returns_is_put_back_by_an_executor`, `the_scrub_keeps_its_schedule_while_another_node_restarts_again_and_again`,
`a_running_node_replaces_copies_that_are_corrupt_or_gone_even_if_its_repairer_died`, and `crates/driftwood/tests/store_node/seeded.rs`, which kills metadata nodes under the index's transactions.

**Cost.** A node that restarts twice without catching up in between has some of its copies made elsewhere sooner than before, and keeps the surplus. Speed was not measured.
