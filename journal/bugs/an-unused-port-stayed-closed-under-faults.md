# An unused port stayed closed for as long as faults kept coming

**Found by** checking [the first fix](forgotten-nodes-port-stayed-closed.md) against [the soak](../a-soak-of-two-hours.md) that it was meant to cure.

**How it showed.** In the leader's rig, a port that nobody announced stayed reserved after a change of leader. The first fix acts only in the 35 s after `forget`, and gives up if any node is down or the leader changes.
The soak kills nodes and leaders all the time, and each new leader begins the hour again. A node that came back on another port was not covered at all.
And once the list had 2,048 ports, a living node's new port was not reserved.

**Fix.** A port is overdue 35 s after its last announcement. It is released once it has been overdue for 30 s in which no node was down. Those are counted in ticks, so a leader's pause adds nothing, and they need not be in one stretch.
In a full list, the longest overdue port makes way.

**Rejected on paper.** Releasing an overdue port as soon as all nodes are up would open the ports of a node that has just come back, before its announcement.

**Cost.** The metrics port of a journal or store node that cannot reach the leader is open after 65 s, and not after an hour.

**Still open.** While some node stays down, an unused port may be that node's, and takes an hour under one leader. To tell would need announcements that name their node, which a controller of 0.4.0 cannot read,
and the announcer does not know the cluster's level. Beyond 2,048 ports in use, a new one is not reserved. The soak was not run again. Its servers take their ports from the same range as its executors, so one can still meet a port in its last minute.

**Tests.** `a_port_that_nobody_announces_is_released_though_leaders_change_and_nodes_keep_failing`, `ports_that_nobody_announces_make_way_for_a_new_one`.
`a_forgotten_nodes_port_is_released_while_another_node_stays_down` is expected to fail.

[A later fix](a-dead-node-kept-other-nodes-ports-closed.md) named the nodes, and that test passes.
