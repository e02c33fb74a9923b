# An anchor never finishes a fleet's handshakes

**This is open, and has no test.**

**How it showed.** 300 executors and 60 anchors [started at once](../the-full-load.md#the-full-size). Four anchors stayed out of every executor's reach for minutes, and were suspected by the leader. With no users, each kept its main thread busy.
On the one that was profiled, over 85% of that was P-384 arithmetic. Its log had 720 links that their executors had closed. Restarting them freed one of the four.

**Cause.** Each executor dials a link and a lifeline, so a new anchor gets 600 handshakes at once, and does them all in turn on one thread. An executor gives a dial 2 s (`executor/src/link.rs`), and dials again within 250 ms.
Where 600 handshakes take longer than that, each is given up before it is done. The four were presumably on the slowest processors. It is [the metadata nodes' bug](redials-keep-the-metadata-nodes-busy.md) in another place, and any restart of an anchor in a large fleet can meet it.

**What to try.** Keep 2 s for the connection, and give the handshake longer once the anchor has accepted it. Do handshakes off the thread that carries events. P-256 would also be several times cheaper.
When executors started over 15 s, no anchor was caught, in two tries.
