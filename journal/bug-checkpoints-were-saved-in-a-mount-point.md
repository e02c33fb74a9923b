# Checkpoints were saved in the mount point of the store's disk

**How it showed.** An independent review unmounted the disk of a `file://` store for 6 s, under a busy program with no cache. 27 checkpoints were written to the mount point, read back, and
counted as saved. The executor was killed and the disk mounted again, which hid them. The program was `diverged`, and its user got a 410.

**Cause.** Writes went to whatever was at the store's path. The leader had not yet missed the witness, since it lists the whole store at most every 10 s. Had it done so, the program would have waited for an operator.

**Fix.** A node notes where the store's disk is mounted when it opens the store. Each write opens the store's directory once, checks through that handle that a disk is still mounted there,
and writes through it. Otherwise the store is unavailable, and programs run on the journal. Any disk will do, so a new one is refilled as before.

The cluster's claim would not serve as the mark: a controller writes it to any empty store, and a mount point would keep it for the next absence.

**Tests.** `nothing_is_saved_in_the_mount_point_of_a_stores_disk` and `a_store_can_be_refilled_on_a_new_disk_even_if_its_directory_is_gone`, with real mounts.

**Cost.** A few more system calls for each write, not measured. To go on without the disk, in its mount point, the nodes must be restarted. Executors with a `file://` store need `/proc`. No format or message has changed.

## What is left

A node that *starts* while the disk is not mounted sees an emptied store, which must be refilled, and writes there. An executor does so only if a controller that started in the same way has claimed the mount point,
now or before. Programs then [wait for those objects to be copied](../docs/recovering.md) to the disk, or are `diverged` until then if the leader never missed the witness. Kernels before 5.8 do not say what is a mount point.
Making the mount point immutable (`chattr +i`) rules all that out. `expected_failure_a_node_that_starts_without_the_stores_disk_saves_nothing_in_its_place` shows it.
