# A metadata node joined another cluster that it met after its start

**How it showed.** A node with its real disk started while two nodes of another cluster, at its peers' addresses, were down. When they came up it followed them, which overwrites its disk.

**The cause.** Only the launcher compared ids, once. ZooKeeper itself compares nothing but epochs.

**The fix.** On each connection to an election port or a leader, both ends first name their cluster. They hang up on any other, and log both ids
(`plugins/zookeeper/ClusterCheck.java`). ZooKeeper's own way, SASL with the id as a password, would have needed its FIPS mode turned off.

**Test.** `a_node_is_left_alone_by_another_clusters_that_it_could_not_reach_as_it_started`.

**Cost.** The protocol between metadata nodes has one more round trip on each connection, so nodes with and without this cannot form a quorum. The check sets two of ZooKeeper's private
fields, and a server does not start if they are gone. A caller that says nothing holds up a leader's other callers for `initLimit`, which is 4 s for a small tree.
