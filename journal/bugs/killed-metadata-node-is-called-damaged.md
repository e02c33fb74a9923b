# A metadata node that was killed as it caught up took its disk for damaged

**How it showed.** An independent review killed metadata nodes at each of their steps on disk. After some of them a node said "this disk is damaged: currentEpoch is 1, with 2 accepted", waited for both others, and refused `--trust-disk`.
So this one kill and one dead node left no quorum. It takes a write of an epoch that the other two have stored, so only one node at a time can be in that state.

**Cause.** A follower stores the snapshot or the writes that its leader sends, and only then the epoch. ZooKeeper does not start on writes that are newer than its epoch, and our check called them damage.
So it did an empty `currentEpoch.tmp`.

**Fix.** The check raises `currentEpoch` to that of the last write, if that epoch was accepted. The node has a leader's history up to that write, so it votes as a lagging follower of that epoch would.
It does not claim the epoch of the leader that it was joining. The server notes a zxid beside `--disk-fingerprint` only once its epoch is stored, so an epoch that has fallen below the note's is still damage.

**Tests.** `a_node_that_was_killed_before_it_stored_its_leaders_epoch_serves_without_the_third` and `a_crash_before_the_epoch_of_a_leaders_writes_was_stored_is_no_damage`.

**Cost.** After a reboot, a `currentEpoch` that has gone bad and reads as a lower number is taken for an old disk's, and no longer reported. The node waits for its peers either way.
