# A sound cluster took itself for a copy

**Found by** an independent review of the stores. It came with [an earlier fix](copy-sealed-the-originals-logs.md).

**How it showed.** With the controllers and one store node down, each metadata node in turn got an empty disk and was refilled. No controller led until that store node was back. By reading, a real restore also waited for every bookie that had ever been retired.

**The cause.** Only a leader noted new metadata disks, so the metadata seemed to have left all its disks at once. And the bookies that a copy waits for were all that had a boot count, which nothing removes.

**The fix.** A metadata node that is about to be refilled notes its own disk, through the two that serve, by the leader's rule: disks that serve beside a known one are the cluster's. A copy's nodes have no known disk among them, so they note nothing.
A leader with custody also notes which bookies are unregistered. A copy does not wait for one of those, unless a journal ledger names it.

**Not chosen.** Waiting for most bookies, or for the journal's alone. A copy could then fence a ledger on a node of the original's, or have custody before any store node had said that it is old. Skipping every bookie that was away has the first fault: it may only have been restarting.

**Tests.** `a_node_that_is_refilled_notes_its_disk_as_the_clusters_own_with_no_controller` and `a_bookie_is_retired_only_if_a_leader_has_missed_it_and_no_ledger_names_it`.

**Cost.** Each generation takes two more reads and one more write in ZooKeeper. A node whose peer fails just as it is admitted starts up to 3 s later.

**What is left.** Metadata that 0.4.0 led last lists no bookie as away, so its copy waits for all.
