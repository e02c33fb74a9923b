# Checkpoints were saved in the mount point of the store's disk

**How it showed.** An independent review unmounted the disk of a `file://` store for 6 s, under a busy program with no cache. 27 checkpoints were written to the mount point, read back, and
counted as saved. The executor was killed and the disk mounted again, which hid them. The program was `diverged`, and its user got a 410.

**Cause.** Writes went to whatever was at the store's path. The leader had not yet missed the witness, since it lists the whole store at most every 10 s. Had it done so, the program would have waited for an operator.

**Fix.** A node notes where the store's disk is mounted when it opens the store. Each write opens the store's directory once, checks through that handle that a disk is still mounted there,
and writes through it. Otherwise the store is unavailable, and programs run on the journal. Any disk will do, so a new one is refilled as before.

The cluster's claim would not serve as the mark: a controller writes it to any empty store, and a mount point would keep it for the next absence.

**Nodes that start without the disk** never see it mounted. But they use a store only once a controller has claimed it. So a controller that starts and finds the claim records the mount point in the metadata
(`store-mounts/`), and claims an *empty* store only if a disk is mounted there. Otherwise its log says what to mount, or which file to create to do without. A store that has the claim is used wherever it is,
so one that has been moved on purpose stops nothing. Each node notes the mount point again when it first finds the claim.

**Found by an independent review of the first fix.**

- The witness was written without the check, and a refused write still made the store's directory in the mount point.
- A runtime that shut down closed the handle under a write in progress, whose number the next open file would take. It is now left open. This was reasoned, and has no test.
- If the store's directory was deleted under the handle, `object_store` tried for ever to create the leader's trial object, the only one at the top. That is now `cluster/trial`.
- A store on the root file system was checked too, though that cannot be unmounted.

**Found by a second review.** If the disk came back between the opening of a directory under its mount point and the check, `..` led to the disk, so the write went ahead and was hidden.
The mount must now be the directory's own. `a_write_that_began_in_the_mount_point_fails_though_the_disk_comes_back_meanwhile` shows it.

**Tests.** With real mounts: `nothing_is_saved_in_the_mount_point_of_a_stores_disk`, `a_store_can_be_refilled_on_a_new_disk_even_if_its_directory_is_gone`, `nodes_that_start_without_the_stores_disk_wait_for_it` and
`nodes_that_start_without_the_stores_disk_can_be_told_to_do_without`. Also `a_trial_write_ends_if_the_stores_directory_is_deleted_under_it`.

**Cost.** A few more system calls for each write, not measured. To go on without the disk, in its mount point, the nodes must be restarted, and an empty store claimed by hand.
The metadata has one more key, which older versions ignore. No message has changed.

## What is left

If the mount point has the cluster's claim, because the store was copied to the disk and not moved, or an older version claimed it, nodes that *start* without the disk write there. Programs then
[wait for those objects to be copied](../../docs/operations/runbook.md) to the disk, or are `diverged` until then if the leader never missed the witness.
`expected_failure_nodes_save_nothing_in_an_old_copy_of_the_store_under_its_mount_point` shows it. To refuse such a store would also stop every cluster whose store has been copied *off* its disk on purpose: both have the claim and the witness.

Nothing is recorded until a controller has started with the disk mounted, and kernels before 5.8 do not say what is a mount point. An empty and immutable mount point (`chattr +i`) rules all that out.
