# An outage of the metadata opened the stores' ports to programs

**Found by** an independent review of [the early release of unused ports](an-unused-port-stayed-closed-under-faults.md), which had caused it.

**How it showed.** About 50 s after the metadata had lost its quorum, a program's requests reached a journal node and a store node. It took nodes without `--metrics-listen`, which announce no ports themselves.

**Cause.** Controllers announce those nodes' ports from a list in the metadata, and took a list that they could not read for an empty one. The leader saw no node down, and released the ports as unused.

**Fix.** Silence counts only while the lists can be read. Whenever a listing fails, and every 2 s while one is late, the leader's own process has all reserved ports count as announced. That needs no commit and no message.

**Rejected on paper.** Announcing the last list that was read leaves a controller that has just started with none, and it can lead if the journal has a ZooKeeper of its own.
Releasing only `*:PORT` early would bring the old bug back for executors that listen on one address.

**Cost.** No port is released during such an outage.

**Test.** `no_port_is_released_while_the_stores_nodes_cannot_be_listed` holds the leader's part. The announcer's part was checked with real processes, and has no test of its own.
