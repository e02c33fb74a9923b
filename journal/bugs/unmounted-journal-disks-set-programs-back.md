# Journal nodes that came up without their disks set programs back

**How it showed.** An independent review stopped a cluster, and started its three journal nodes on empty mount points. Counters that had answered 40
answered 1, under a green `status`. Mounting the disks did not undo it.

**The cause.** A ledger ends where all three bookies lack an entry, since at most one is assumed to have forgotten. Nothing checked that assumption.

**The fix.** A journal node's disk keeps the boots that it has served, and each boot publishes them. A member whose present disk did not serve the boot that a ledger
recorded counts as the one that may have forgotten. With two such, the ledger stays open, and `status` names them. The real disks bring their boots back with them. A ledger that was
written on the mount points meanwhile is protected in the same way, though a log that no program needs can be deleted without its end being known. `--trust-disk` lets a disk speak for all earlier ones.

**Test.** `bookies_without_their_disks_end_no_ledger_until_those_are_back_or_an_operator_says_so`.

**Cost.** If two journal disks are really lost at once, an operator has to say so. A seal that meets a restarted node makes two more reads, and a start makes two more requests; not measured.
There is one more file on the disk, and one more node in ZooKeeper. A copy of the disk from the same boot still cannot be told from the disk itself.
