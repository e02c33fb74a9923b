# A caller with no certificate could kill every journal node

**How it showed.** On a cluster with TLS, a few hundred plain connections each sent all but the last byte of a frame of 5 MB. Each journal node ran out of memory and exited within seconds.

**Cause.** BookKeeper gathers a whole frame before it asks who is calling, and has no limit on connections.

**Fix.** Until a connection to a journal or store node has shown a member's certificate, it may send 1 KiB outside the TLS handshake. There are at most 2,048 such connections, and the oldest makes room for the
newest (`plugins/bookie/ConnectionGuard.java`).

An independent review found no bound at all on ZooKeeper's client port, where 9,000 idle handshakes took 400 MB, and each had the key loaded anew. A connection there must now have shown its certificate
by the time that 1,024 more have come, and all share one TLS context (`plugins/zookeeper/SecureCnxnFactory.java`).
A fast flood still outran the threads that close connections, and held 6,000. So accepting now waits for them: `a_metadata_node_accepts_strangers_no_faster_than_it_drops_them`.

**Test.** `a_bookie_hangs_up_on_large_frames_from_strangers_and_on_the_oldest_of_too_many`.

**Cost.** A journal node receives in reads of at most 256 KiB, where it was 1 MiB. The effect on speed was not measured.
