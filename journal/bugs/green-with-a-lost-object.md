# `status` was green after the store had found an object with no copy left

**How it showed.** One copy of a sleeper's layer had a flipped bit, and the node with the other got a new disk. That node logged that the object was lost, reported nothing left to do, and `status` turned green.
Operators are told that on green they may do without the executors' disks, which had the last copies.

**Cause.** Repair only hid the object from listings. The controller lists one program a second, and all of them every five minutes.

**Fix.** The transaction that marks an object as lost also leaves a notice (`crates/bookkeeper/src/named/losses.rs`), and `status` counts the notices. The leader takes them up every second, audits the objects that it needs, and
only then dismisses them. Counting the lost objects themselves would have been simpler, but one that nothing needs would have kept `status` from green for ever.
Lost machine code is put back in the same way.

**Tests.** `a_loss_that_the_store_reports_is_a_problem_at_once_unless_nothing_names_the_object` in the controller, and `the_notice_of_a_lost_object_waits_for_a_leader_who_then_dismisses_it` with real nodes.

**Cost.** One more read of the metadata a second, and one more directory in the index.
