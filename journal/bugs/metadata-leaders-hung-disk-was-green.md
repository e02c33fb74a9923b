# The metadata leader's disk hung under a green status

**Found by** an independent review of the leaders.

**How it showed.** No sync of the leading metadata node returned, and `status` stayed green. The operator rebooted another node, after which nothing could be committed.

**The cause.** ZooKeeper commits with any two copies, and times only its followers' syncs. `status` asked a node only for its mode.

**The fix.** `DiskWatch` notices an append or a sync that has not returned in about 5 s. The node then says so in `envi`, and `status` names it. A leader with two followers also hangs up on them, and they elect one another. It rejoins when its disk answers.

**What failed first.** Hanging up alone. In one run of 15, the followers went back to the old leader, which still said that it led, and waited for it. It now gives up that claim before it hangs up.

**What it missed,** as an independent review of the operator's tools showed: syncs of 2 s. Each ended before five looks had seen it, and after one more node's loss no caller waited that long. Three syncs in a row of over a second,
which is a follower's limit, now count too. That leader is only named. It is well enough to stand in the election, and if it won each, the metadata would be down for good.

**Not chosen.** Ending the process: a disk that stalls once would cost a node until somebody restarted it, and a stall of shared storage would end one leader after another. `Leader.shutdown`, which waits for the thread that hangs.

**Tests.** `a_leader_whose_disk_hangs_says_so_and_is_replaced_and_comes_back_with_its_disk` and `a_leader_whose_syncs_are_too_slow_for_a_follower_says_so_until_they_are_quick`.

**Cost and limits.** A thread that wakes each second, one more question in `status`, and an election if one of the leader's syncs takes 5 s while its followers keep up.
