# What an overloaded metadata store does

**The problem.** [It collapsed, and stayed so](bugs/the-metadata-store-did-not-recover-from-overload.md). It should do what it can for checkpoints, serve the leader first, and be back as soon as the load is.

## The runs

Each is one run of `benchmarks/crowd.py`, with dev builds of the clients. The three servers shared one core, and other work often shared that too, so read the shapes and not the rates. The surge offers 3,000 objects a second.

| | Stored a second, in the surge | New sessions in 10 s | A commit in the surge: median; worst | Afterwards |
|---|---|---|---|---|
| As it was | 222, then under 20 | 1,300 to 2,100 | 1.0; 1.7 s | Nothing stored in 70 s |
| The window, the lasting dial and the learnt head start, in the clients alone | 20, then 1 | 600 to 1,000 | 2.3; 3.8 s | **Nothing stored in 40 s** |
| The same again | 860 to 1,040 | 0 | 0.12; 0.36 s | Calm |
| That, and the servers' two changes | 535 to 960 | 0 | **0.03**; 0.32 s | Calm, after one stall of 1.9 s |
| That, with handshakes that may finish, and an election in the surge | 280, and then under 5 for 30 s | Not counted | 17 s in the election | Back in 30 s |
| **That, with bulk dials that back off, one list for a node's writes, and no tombstones for unused ids** | 370, and then about 20 for 20 s | Not counted | 10 s in the election, and otherwise 0.02; 0.18 s | Back in 20 s |
| The same as it was committed, twice | 590 to 760, and then under 20 for 30 s | 0 to 4, where they could be counted | **17 and 22 s** in the election, and otherwise 0.03; 0.6 s | Back in 30 to 40 s, and caught up 30 s later |

**A wrong guess** was that the clients' changes would do. The second and third rows are the same code, so it still had two stable states, and something had pushed it into the bad one. Elections were not counted in that run.
So the benchmark now freezes ZooKeeper's leader in the middle of the surge. With that, counts in the clients showed 6,600 tries to dial in 10 s, and 5,900 requests that timed out together, where each client should have had a few. Those were every write asking for the list of store nodes.

The first of the last two runs ended with about one failed write a second, and so failed the benchmark. Its stand-in disks gave nothing back, so a write whose answer had been lost could never replace itself. With that mended, the second had none.

## Options

| Option | Verdict |
|---|---|
| A fixed rate for each executor | It would be wrong for every other size of fleet or server. |
| A client rests for some multiple of each answer's delay | It keeps the servers' queue short with any number of clients. But a slow disk looks the same, and would cut a lone client to a few requests a second. Not built. |
| **A window that halves when an answer takes over 300 ms** | Chosen. It leaves at least one request for each client in the queue, which is why the servers must also let others pass. It grows only while answers take under half of that: without the gap, a model of 300 clients swung between one place and two together. Only the last row has the gap. |
| Take the turn before the data is sent | A large object on a thin link would hold up the rest, and the window would measure the wrong thing. |
| **The server knows a bulk session by its timeout** | Chosen. Paths would have to be parsed twice, and a session's requests must keep their order anyway. Another ZooKeeper than ours gets the first three rows. |
| A second ensemble for the index | It would spare the leader, and leave the store as it was, with three more nodes to run. |
| Resume a session on another server | It would save the uploads that are under way at an election. Two servers cannot be raced for one session. Not built. |

Reads for restores, and the leader's cleanups, do not wait in the window. Their callers bound them.

## What one object takes

| From its put to its deletion | Before | Now |
|---|---|---|
| Transactions | 1 to publish, at most 1 to delete, and a 64th to drop its tombstone | The same. It is the least without batching |
| Other requests | 3 to read it back, 4 for the leader's cleanup | 1 more to publish, and up to 1 fewer to read |
| A write that fails | 5 transactions, and 2 for each spare id | 3 |
| Znodes | 2, and a tombstone for a while | 2 or [none](packs-of-names.md), and the tombstone |
| Read by store nodes, while it lives | Its id by every node, every 20 s | By its own nodes, every 90 minutes |

## What it costs, and what is left

- A server that freezes within 10 s of a slow answer is left after up to 0.8 s, for 0.2, and by bulk sessions after up to 4 s, for 1.
- After an outage of the metadata, the checkpoint store comes back up to 2 s later, or 4 s if its servers were frozen.
- An orphan is noticed up to a quarter of its grace later, so it may stay for seven and a half hours.
- While the overload lasts, deletions fall behind: they ran at a fifth to two thirds of the writes. Each cleanup then deletes more.
- An election still voids every upload that is under way. In the surge, with all three servers on one core, commits then stopped for 10 to 22 s. The clients' handshakes are the likely cause, which was not shown.
- When a store node comes or goes, every repairer still reads the whole index, though now in turn.
