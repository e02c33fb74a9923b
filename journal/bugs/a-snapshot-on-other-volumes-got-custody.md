# A snapshot of a stopped cluster got custody on other volumes and machines

**Found by** an independent review of [custody's limits](../custody-of-the-store.md#what-is-left).

**How it showed.** A cluster is stopped, its disks are snapshotted, and the snapshot is started first, on the original's store. It had custody, and its `rm` deleted the original's checkpoints.

**The cause.** A metadata disk was known by an inode and a birth time, which are both inside the snapshot.

**The fix.** Its id also has digests of the volume's serial, of the hardware's UUID and of `/etc/machine-id` (`driftwood/src/node/whereabouts.rs`). Two ids are one disk's if they agree in every part that both have.
So an id that 0.5.0 noted still matches, and is replaced at the first raise, and a node that can no longer read a part raises no doubt.

**Not chosen.** The device's number, and the file system's id, which on XFS is made from that: both can change at a reboot. The hardware's UUID alone: only root can read it, and the units do not run as root.
The members of a RAID array, which are replaced while it runs.

**Tests.** `a_snapshot_on_other_volumes_or_machines_is_doubted_and_a_release_that_names_them_is_not`, and `another_volume_or_machine_shows_and_another_number_does_not`.
By hand, with embedded metadata on a loop device, a copy of the image and another machine id were each doubted, and the original was not.

**Cost.** Moving all metadata nodes at once to other machines or volumes, or the embedded metadata, now needs one `claim-store`.

**What is left.** A volume that is rolled back in place is a restart, as far as anything can tell. So is a snapshot on the same machine whose volume has no serial, as on ZFS, Btrfs, NFS or a RAID array.
A snapshot that 0.5.0 or earlier left has only the first part. A copy of a cluster that still runs 0.3.0 is as before. Doubting every upgrade from 0.3.0 would cover it, but a leader in doubt ends its anchors' boots and
deletes nothing, for every such user, to guard a drill on a release that has no custody at all. That was not built.
