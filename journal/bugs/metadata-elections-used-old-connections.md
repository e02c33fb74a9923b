# Metadata nodes found no leader after a partition had healed, or kept one that could commit nothing

**How it showed.**

- The network failed for 60 s and healed. Users waited about 50 s more.
- The leading metadata node lost packets of over 1,400 bytes. Its followers timed out one at a time, and elected it again. A failover waited for as long as that lasted.

**The cause.** ZooKeeper keeps its election connections for ever, and sends only small votes over them. After a partition, TCP's back-off and its own have both
grown to a minute. And a connection that carries votes says nothing of whether it would carry a commit.

**The fix.** A server that has been in no quorum for 5 s closes those connections and dials again, and so on every 5 s (`plugins/zookeeper/Redialler.java`). Each connection begins with a
greeting of 9 KiB in each direction, so a node that loses large packets drops out of the election. In one run of each case, users waited 2 s after the healing, and
7.5 s for the failover.

**Test.** `a_node_without_a_quorum_dials_again_and_votes_only_where_large_packets_pass`.
[`metadata_leader_that_loses_large_packets_makes_way.py`](../../known-issues/fixed/metadata_leader_that_loses_large_packets_makes_way.py) shows that a whole cluster
serves again after the second fault. It is no proof of this fix: it has also passed without it, only more slowly.

**Cost.** 18 KiB for each connection between metadata nodes. One without a quorum logs its failed calls every 5 s, where it used to slow down to once a minute.
