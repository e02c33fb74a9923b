# A metadata node served a write that the other two had dropped

**How it showed.** An independent review killed metadata nodes at each of their steps on disk. One had logged a write that no other had, won the next election, and was killed before it had a follower.
The other two went on without the write. Once it was back, a client saw the key through that node and not through the other follower.

**Cause.** A new leader begins with a snapshot, which holds all of its log. When the next leader told the node to drop the write, ZooKeeper cut the log and loaded that snapshot again.
It tells a node so only until its own first write, and sends a whole tree after that. The same code keeps one write too many if the log lacks the zxid to cut at, and removes later logs oldest first, so that a kill leaves a hole.

**Fix.** `CheckedFiles.truncateLog` removes the later snapshots too, goes from the newest file to the oldest, cuts after the last write that is to stay, and syncs each step and the snapshot that follows.
A snapshot that began before that zxid can hold later writes too, since a node that loses its leader applies the rest of its log. So it waits for one that is being written, and removes the newest if that saw such a write.
A snapshot ends with the zxid of the last write that it saw, and now first waits for one that is half applied. One that begins too late, of the tree from before the cut, is not written.
If what is left ends before that zxid, or nothing is left, the node exits, and is refilled like any damaged one.

**Test.** `a_write_that_the_leader_has_a_node_drop_is_left_in_no_snapshot_or_log`.

**Cost.** A few syncs, and one more reading of a snapshot, when a node drops writes. Each write takes one more lock as it is applied. A node that holds such a write already keeps it until it is next sent a whole tree.

**By reading only.** Two races of ZooKeeper's own may be left. Neither was reproduced, and each needs its snapshot thread to stall for a whole election. That thread could fetch the new tree while it is being loaded,
and write a partial `snapshot.0`, which matters only if every newer snapshot is lost. And a whole snapshot could fit between a follower's noting of a session and its applying of that write.
