# Reading a lost log once

**The problem.** A program's records lie all over the last three minutes of a log that 135 programs share. [After a failover or a move](bugs/each-victim-read-the-whole-lost-log.md), each read that log for itself.
At the full load a log has 1.4 MB a second, so a rack's 2,700 victims would read 300 GB. The least is each of the 20 logs once, which is 5 GB.

| Option | A rack, reckoned | Verdict |
|---|---|---|
| Each heir reads each log once for its own victims | 60 to 200 GB | It needs no change in the leader. But an owner has 12 to 40 heirs, and it does nothing for moves. |
| Standbys keep the chunks that are forwarded to them | Nothing | Three times the memory and compression while calm, and a new standby lacks the start. |
| **One executor reads a log for all its programs** | 10 GB | Chosen. The same rule sends a move's part to the old owner, which has it in memory. |

**Who reads.** An order goes to the writer of its first span. If that is gone, it goes to the fit executor with the least hash of its boot and the log's. So a new leader picks the same, and needs no record of it.
The executor copies that log's part, and says where the rest begins. The leader narrows the spans, and orders again.

**Sharing.** Victims store their first checkpoints over about 15 s, so their orders do not come together.

| Option | Verdict |
|---|---|
| The leader holds them until all have come | It would need an index from logs to programs, and a limit for those that never come. |
| The reader keeps the whole log in memory | 250 MB for each log, and no bound after an outage of the store. |
| A fixed pace in bytes | A small log is finished before the next order comes, and a very busy one is never caught up with. |
| **Always read for whoever is furthest behind, at twelve times the log's own speed** | Chosen. Three minutes take 15 s at any load, so the late ones join, and the log is read about twice. |

One read is under way on an executor at a time, of 256 entries at most. It waits for up to 0.2 s while that executor restores anything, and the leader orders none within 5 s of a victim's checkpoint.

**A mistake that an independent review found.** At first a sweep waited out an unavailable entry, as a restore does. But all who were further ahead then waited too, and would have got gaps after 15 minutes.
A read that fails is now halved until it is one entry, and only those who need that one fail, and are ordered again.

## What it gains by itself

`benchmarks/stall.py --points 0 --lang c-heap --heap-mb 2 --calm 1.3 --follow 45`, with no limit on links: 128 programs on eight executors, at 100 events a second each. These are dev builds on a busy machine, **and each ran once.** They are counts, and no timings.

| MB that the journal nodes sent in 47 s | Before | After | With no `[history]`, and no calm before |
|---|---|---|---|
| Two executors with 32 programs are lost | 178 | 53 | 15 |
| Moves at random for 16 s, and how many | 1,167 for 242 | 407 for 359 | 77 for 198 |

So a loss's reading fell from 163 MB to 38. It should fall further with more programs to a log, which was not measured here. No history got a gap in any of these runs.

**What is left.** Moves still read about 1 MB each. Most of those programs moved three times within one checkpoint, and we think that the rest is of those that came back to an executor, which then drops what it had of them. That was not traced.
