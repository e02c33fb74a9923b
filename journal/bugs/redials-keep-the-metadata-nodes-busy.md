# A fleet's redials kept the metadata nodes from serving anybody

**How it showed.** 300 executors and 60 anchors were started at once, on one overloaded machine. Four minutes later there was no leader, and two metadata nodes had each logged over 11,000 unsuccessful handshakes.
That machine could not have run them anyway, so [`benchmarks/herd.py`](../../benchmarks/herd.py) plays only their sessions, against metadata nodes with cores of their own.

**Cause.** A TLS handshake costs a metadata node some milliseconds, on the threads that also serve sessions. A client that had got through its handshake waited 1 s for its session, and then hung up and dialled again.
So once more than a second of handshakes was queued, every finished one was thrown away and replaced. A power cut, or an election in ZooKeeper, has every node dial at once. Programs would run on meanwhile, but none could fail over.

| Seconds until the last session is answered: when all start at once; after ZooKeeper's leader is killed | 540 sessions | 1,080 sessions |
|---|---|---|
| As it was | **Not within 20**; 23, still in that storm | **Not within 30**; 43, with two cores for each node |
| The same with `--heap-mib 4096`, which turns Java's second compiler on | **17**; 3.1 | |
| **A client waits 7 s for its session after a handshake** | | 17.6; 5.4 |
| That, and 20 s for the handshake in place of 5 | 7.0; 2.3 | 19.8, 18.9; 5.6, 5.5 |
| Both, and a session whose server was slow tries the others later | 6.0; 2.7 | 14.7, 12.6; 5.2, 4.8 |

Each metadata node had one core, except where it says otherwise. Each figure is one run.

**Fix.** The third row. The other two are in the commit *Try three ways to keep a fleet's redials from overloading the metadata nodes*.
The longer handshake gained nothing. The last gains a quarter at a cold start, but a failover would then wait up to 4 s for a server that froze just after a slow moment.

**Test.** `a_server_that_has_answered_a_handshake_is_given_time_to_grant_the_session`.

**What is left** is the handshakes themselves. After an election only one node of three takes clients, so a fleet's 1,080 sessions cost it 5 s of one core. A client that gave up during a handshake was not seen to cause a storm, but could at several times this size.
