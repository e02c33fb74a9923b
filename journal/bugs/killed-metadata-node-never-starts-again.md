# A metadata node that was killed as it caught up never started again

**How it showed.** `empty_disks_neither_make_a_cluster_where_one_has_run_nor_outvote_the_real_ones` failed in CI, and then in one of some 330 runs. One node exited at every start with
"The current epoch, 0, is older than the last zxid". The other two served, with no node to spare, until somebody emptied its disk.

**Cause.** A follower writes its leader's snapshot to `snapshot.ZXID.tmp`, syncs and renames it, and then notes the epoch. The test had killed one before the rename. Our check of the disk knew only `snapshot.ZXID`,
and found it sound. ZooKeeper ignores whatever follows the zxid in a name, so it loaded a snapshot of an epoch that it had not noted, and gave up.

**Fix.** ZooKeeper gets only files that have been checked. Any other whose name begins as a snapshot's or a log's does is set aside. The follower had acknowledged nothing on the strength of it, so it votes with what it had before.

**Tests.** `a_node_that_was_killed_before_it_renamed_its_leaders_snapshot_votes_again` and `a_file_that_only_zookeeper_would_take_for_a_snapshot_or_a_log_is_set_aside`. The test that failed was not changed,
but for [how it gets its addresses](two-tests-draw-the-same-network.md).

**Cost.** The file stays in `set-aside/` until an operator deletes it.
