# A rack's loss deadlocked the store nodes, and a frozen executor held up their readers

**How it showed.** When a rack's executors died, the burst of restores made the store nodes stop answering for good, while they stayed
registered. And an executor that froze during downloads kept its own programs from being restored elsewhere: 7 of 45 users had no answer after 40 s.

**Cause.** BookKeeper's two limits on memory both block a thread. A reader waits until its answer has left the socket, however long the client takes.
A network thread waits for one of 128 permits, which only a reader gives back, and readers need the network threads to send.

**Fix.** Both limits are off, and `plugins/bookie/Admission.java` takes their place without blocking any thread. A request needs one of 96 permits, from before it
is received until its answer has gone to the socket. Other connections wait in order, unread. While any waits, a connection that has moved no bytes for 0.4 to 0.8 s,
or has taken 4 s, is closed. Each of our nodes also downloads at most 32 parts at once, so that
a burst waits where no time limit runs.

Journal nodes had the first half: a frozen reader blocked the thread that serves its ledger, which is the one that its successor needs. There readers still wait, but a connection that takes no bytes for 0.5 to 1 s,
or no whole answer in 4 s, is closed (`plugins/bookie/SendTimeout.java`).

Turning the limits off alone would have let answers queue without bound. Closing slow connections when nobody waits would have punished a paused executor for nothing.

**Tests.** `crates/driftwood/tests/store_node/clients.rs`: a burst of 200 readers, and 400 frozen readers and writers that ask for 20 GiB. For the journal, `a_reader_that_freezes_keeps_nobody_else_from_the_same_ledger`.

**Cost.** A store node serves one request of a connection at a time, which is all that our client sends, and receives entries in reads of 64 KiB. The effect on throughput
was not measured. Every 96 frozen requests delay the others by up to 0.8 s, once. The plug-in reaches a connection's channel by reflection, so a new version of BookKeeper
may need it changed; every test of store nodes would then fail.
