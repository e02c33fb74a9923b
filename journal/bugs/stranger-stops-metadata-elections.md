# A caller with no certificate could stop the metadata store for good

**How it showed.** An independent review opened one connection to each metadata node's ports for elections and for followers, and sent a TLS record on each, three bytes a second.
A node that was restarted then never rejoined. After a second restart there was no quorum, for as long as the stranger stayed.

**Cause.** On both ports, ZooKeeper makes the TLS handshake on the one thread that accepts. Its timeout is for each read, and not for the whole.

**Fix.** Each handshake has a thread of its own, and ZooKeeper is given only connections that have shown a certificate (`plugins/zookeeper/PeerPorts.java`). A port has 256 handshakes under way at most, and the oldest makes room.
Failed ones are logged once in 10 s, where each had a stack trace.

**Test.** `strangers_whose_handshakes_never_end_keep_no_metadata_node_from_rejoining`.

**Cost.** Up to 512 more threads while a node is flooded. A flood of 256 new connections in the time of one handshake still evicts a peer's, which then calls again. No format changes.
