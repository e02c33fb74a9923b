# An anchor never finishes a fleet's handshakes

**How it showed.** 300 executors and 60 anchors [started at once](../the-full-load.md#the-full-size). Four anchors stayed out of every executor's reach for minutes, and were suspected by the leader. With no users, each kept its main thread busy.
On the one that was profiled, over 85% of that was P-384 arithmetic. Its log had 720 links that their executors had closed. Restarting them freed one of the four.

**Cause.** Each executor dials a link and a lifeline, so a new anchor gets 600 handshakes at once. It did them all in turn on one thread. An executor gave a dial 2 s, and dialled again within 250 ms.
Where 600 handshakes take longer than that, each is given up before it is done. The four were presumably on the slowest processors. It is [the metadata nodes' bug](redials-keep-the-metadata-nodes-busy.md) in another place, and any restart of an anchor in a large fleet can meet it.

**The median anchor was at the edge too.** Its main thread ran for 3.7 s in the first 30, whether or not executors were staggered, and about 1.2 s of that is what it uses when idle. That leaves 2.5 s, or 4 ms a handshake.
Six anchors' threads were over 70% busy for more than 10 s. Three of those got free by themselves after 14 to 24 s, and three had not after a minute. When executors started over 15 s, no anchor was caught, in two tries.

The two ends disagreed. The anchor takes up to 1,024 handshakes at once and allows each 10 s (`net/src/pre_auth.rs`), so all advance together, and it goes on working for callers that left after 2 s.

Nobody had chosen P-384: it is the default of the library that makes our certificates.

**Fix.**

1. A dial has 2 s for its connection, and then as long for the handshake and the greeting as the anchor allows (`executor/src/dial.rs`). The greeting needs that time too, since under TLS 1.3 the caller is done before the listener has checked its certificate.
2. Every listener answers handshakes on up to four threads of their own. Lifelines are renewed each minute, so the thread that carries an anchor's events had met 300 handshakes a minute even when all was calm.
3. New keys are on P-256. Older certificates keep working, and an older authority signs new keys. Ed25519 was not tried, because browsers refuse it in the dashboard's certificate.
4. An anchor that has handed over closes its listeners. Callers in mid-handshake used to wait for it to end or for their own timeout, which the first change would have made five times as long.

**What it costs.** A dial whose packets are lost after it has connected is now left to TCP's retransmissions for 10 s, where it was made afresh after 2.

**Tests.** `a_fleet_gets_through_to_a_slow_anchor_at_its_first_dial`, `a_handshake_is_answered_while_its_listeners_thread_does_other_work`, `a_new_machine_works_with_the_p384_keys_of_an_older_cluster`
and `an_anchor_that_has_handed_over_hangs_up_on_callers_that_it_will_never_accept`.

**On the fleet,** 300 executors and 60 anchors then [started at once](../the-full-load-with-default-settings.md#the-method) twice, and were green after 21 and 26 s. The changes were not measured apart.
