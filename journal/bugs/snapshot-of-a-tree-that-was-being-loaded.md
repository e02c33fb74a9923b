# A metadata node could save a tree that it was still loading

**Found by** reading, during [an earlier fix](metadata-node-keeps-a-write-that-was-dropped.md), as one of two races of ZooKeeper's snapshot thread.

**How it showed.** A test takes ZooKeeper's own classes through the steps: the thread stalls for an election, and fetches the tree while the leader's is being loaded into it. It wrote that part as `snapshot.0`, and the next start loaded a tree that no server ever had.

**The cause.** Only a tree that had been discarded was kept from being saved, and not one that was yet to be filled.

**The fix.** A tree is saved only once its database has loaded it. The exception is the empty tree that a first start saves from within the load.

**The other race does no harm.** A whole snapshot may fit between a write's change to the sessions and its change to the tree. By reading, a server does that outside the tree's lock only for a committed write, which is never dropped.
The snapshot is named for the write before, so the next load applies it again. The test now plays that too, and passed before the fix.

**Test.** `a_snapshot_can_be_loaded_while_it_is_being_taken_again`. **Cost.** None.
