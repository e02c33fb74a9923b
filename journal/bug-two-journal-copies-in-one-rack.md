# A short pause of one journal node put two copies in one rack, whose loss then blocked a failover

**How it showed.** In about one new seed of 1,000, with four journal nodes in three racks. One paused for half a second, and a little later the rack with two lost power. A dead
executor's log could not be sealed until that rack was back. Had its disks been lost, confirmed entries could have been too.

**The cause.** A new ledger took the three best nodes that answered within 200 ms, even if two shared a rack. It then had its three copies, so its writer saw no reason to leave it.

**The fix.** A rack that has a registered, writable node keeps its place in the ledger, even if that node is slow. The ledger records it as absent, `status` says so, and the writer moves on once it answers.

**Test.** `a_log_that_began_while_one_rack_was_slow_outlives_another_rack`.

**Cost.** Meanwhile entries have two copies in two racks, where they had three in two.

**What it does not cover.** A ledger that is made while a whole rack is gone, or while two are slow, still has two copies in one rack, and keeps them there after the others have returned.
