# An anchor never finishes a fleet's handshakes

**This is open, and has no test.**

**How it showed.** 300 executors and 60 anchors [started at once](../the-full-load.md#the-full-size). Four anchors stayed out of every executor's reach for minutes, and were suspected by the leader. With no users, each kept its main thread busy.
On the one that was profiled, over 85% of that was P-384 arithmetic. Its log had 720 links that their executors had closed. Restarting them freed one of the four.

**Cause.** Each executor dials a link and a lifeline, so a new anchor gets 600 handshakes at once, and does them all in turn on one thread. An executor gives a dial 2 s (`executor/src/link.rs`), and dials again within 250 ms.
Where 600 handshakes take longer than that, each is given up before it is done. The four were presumably on the slowest processors. It is [the metadata nodes' bug](redials-keep-the-metadata-nodes-busy.md) in another place, and any restart of an anchor in a large fleet can meet it.

**The median anchor was at the edge too.** Its main thread ran for 3.7 s in the first 30, whether or not executors were staggered, and about 1.2 s of that is what it uses when idle. That leaves 2.5 s, or 4 ms a handshake.
Six anchors' threads were over 70% busy for more than 10 s. Three of those got free by themselves after 14 to 24 s, and three had not after a minute. When executors started over 15 s, no anchor was caught, in two tries.

The two ends disagree. The anchor takes up to 1,024 handshakes at once and allows each 10 s (`net/src/pre_auth.rs`), so all advance together, and it goes on working for callers that left after 2 s.

**The design,** which is not built:

1. A dial has 2 s for its connection, and then as long for the handshake as the anchor allows. That is one constant in `protocol/src/timeouts.rs`, for `executor/src/link.rs`, `lifeline.rs` and `pre_auth.rs`. 600 handshakes then fit on a machine four times as slow as the median.
2. Handshakes run off the thread that carries events, or each anchor's restart and each rack's return stalls its users.
3. P-256 would be several times cheaper, here and [for starts](../the-full-load.md#what-bounds-the-starts).

**To show it,** give a test's listener a handshake that takes 10 ms of a paused clock, one at a time, and dial it 600 times. All must connect, each at its first dial.
