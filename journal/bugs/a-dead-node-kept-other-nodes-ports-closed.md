# One node that was down kept other nodes' old ports closed

**Found by** a soak, and left open by [two](forgotten-nodes-port-stayed-closed.md) earlier [fixes](an-unused-port-stayed-closed-under-faults.md).

**How it showed.** While any node was down, calls to a server on a port that another node had given up got a 502 for an hour. Each new leader began that hour again.

**Cause.** Announcements named no node, so any silent port might be that of the node which was down, and that may be alive and only cut off.

**Fix.** From format level 3 on, executors, anchors and controllers announce their ports by name, and the record keeps each port's owners and how long it has been silent (`cluster/settings/ports.rs`).
Only a port's own nodes keep it reserved by being down, and the hour runs on under the next leader.

**A wrong guess.** The last entry held that an announcer cannot know the cluster's level. The leader names it in the handshake.

**Rejected on paper.** Keeping only the last announcer opens a port that two executors share, if one is forgotten while the other is cut off. Names would not fit one commit, so the record has digests of 16 bits.
A collision, or a fifth owner, only keeps a port for longer. Taking the stores' ports for nobody's would open more of them in a partition.

**Tests.** `a_forgotten_nodes_port_is_released_while_another_node_stays_down`, `a_later_leader_keeps_only_the_ports_that_may_be_those_of_a_node_that_is_down`,
`a_change_of_leader_does_not_begin_the_hour_of_a_dead_nodes_port_again`.

**Cost.** A silent port costs a commit each minute. The leader does not know whether journal, store and metadata nodes are up, so their old ports still count as any node's.
