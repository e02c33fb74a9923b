# One bad block on one metadata node lost 28 of 30 programs

**How it showed.** A block of one node's older transaction log turned to zeros, and the nodes were then restarted one by one,
each time on green. The cluster deleted every copy of the programs that had been started in that stretch of the log.

**The cause** has two halves, and either fix would have saved them.

1. ZooKeeper takes a bad block for the end of that log and goes on with the next. It notices a gap only within an epoch. The
   node had the newest zxid and a tree with a hole, so no leader sent it anything. Our launcher read only the newest log.
2. Bookies and the controller deleted whatever that one server did not mention. That half has [its own entry](data-was-deleted-on-one-servers-word.md).

**The fix.** The launcher checks the disk at every start (`node/metadata/check.rs`).

| Check | Finds |
|---|---|
| Every record's and snapshot's checksum, and the two epochs | Bad blocks and flipped bits |
| ZooKeeper's own code loads the files, and the tree must match the leader's digest after each jump in the zxids | A file, or the end of an older log, that is missing |
| The server notes beside its fingerprint what it has synced | A newest log that has lost its end, if there was no reboot |

A node with damage says which file, in its log and in `status`, and does not vote. Once the other two have committed a write, it
moves its files to `set-aside/` and takes a copy. After a power cut, its report lets both others start, as theirs must be the good disks.

A crash can tear the end of the newest log, and snapshots, which are not synced. Those bytes are set aside, and the rest counts
as a disk that may be old, for which [admission](../old-and-empty-metadata-disks.md) is safe already. Making every digest mismatch fatal, the first
idea, would condemn all three disks at once: under pipelined transactions, a sound leader logged runs of wrong digests every few seconds. A leader also no longer catches followers up from
its logs, which may have gone bad since it started.

**Tests,** in `metadata_nodes.rs`, and for each kind of file in `check.rs`:

- `a_node_with_a_bad_block_in_an_older_log_sets_its_disk_aside_and_is_refilled`
- `after_a_power_cut_a_node_that_has_lost_an_older_log_is_refilled_by_the_other_two`
- `a_node_that_has_lost_the_end_of_its_log_and_a_lagging_node_wait_for_the_third`
- `a_write_that_a_power_cut_tore_on_all_three_nodes_is_no_damage`

**Checked by hand.** With either half switched off, the first case lost no program: without this half, store nodes kept the files that were missing
from the tree, and a controller refused to lead. 108 kills of one to three nodes, during 700,000 pipelined transactions, tore logs and snapshots and had no disk called damaged.
Then a block was zeroed, a bit flipped, or the file cut short or deleted, in each kind of file of one node of a replicated cluster at a time. The node was restarted after each,
others now and then, and all in turn after each role. No program was lost in 161 cases. Metadata nodes needed no operator in any of their 32. A journal node would not start in 18
of 84, for its index or a missing write-ahead log, and a store node in one, for a changed cluster id. Each said why, and was refilled once it was given an empty disk.

**Cost.** A start loads the tree twice, the first time in a JVM of its own. Each sync is followed by a write of 8 bytes to the page cache.
A follower that is more than 500 writes behind is sent the whole tree. Each refill, and so each reboot, leaves a copy of the node's
files for the operator to delete. None of these was measured. Damage is found at the next start and not before; until then the node
serves from memory.
