# A forgotten node's port stayed closed to effects

**Found by** a soak, and reproduced by an independent review of the leaders.

**How it showed.** An executor that had listened on port 8080 was stopped and forgotten. For an hour, calls to that port of an allowed server got a 502.

**Cause.** Announcements of ports name no node, so `forget` could not tell which were that node's.

**Fix.** After `forget`, if no other node is down, a port that has not been announced since, nor for 35 s, is released. Nodes announce theirs every 30 s.

**What would not do.** Shortening the hour for all would open the ports of a node that is alive and cut off from the leader. Naming the node would change a message that 0.4.0 sends.

**Test.** `a_forgotten_nodes_ports_are_released_once_they_can_be_no_other_nodes`.

**Cost, and what is left.** While another node is down, or if the leader changes in those seconds, it still takes the hour. A node whose announcement is over 5 s late just then has its ports open until it comes.
