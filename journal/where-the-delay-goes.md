# Where an event's delay goes

The median added delay was 4.2 ms against an aim of 3, and [the first round](cpu-per-event.md) had never split it up.

Commit `6305236` has all that is measured here, the losers too, each behind a `DW_` variable. With `DW_TRACE=DIR`, every process
notes when it sees one event in eight, which it knows by its text, and `benchmarks/stages.py` joins the notes.

**The figures are noisy.** The *Xeon* is a 32-core VM whose other cores ran builds and tests, at load averages of 25 to 140. The *EPYC*
ran nothing else, but on its shared host one setting drifted by 15%. Runs lasted 6 to 12 s and had small heaps. On the Xeon they were built without LTO.

## The stages

`one-executor.json`, replicated, on eight of the Xeon's cores. Medians in µs, of one run each. *After* lacks only Go's switch and the idle threads.

| | Before | After |
|---|---|---|
| The lab's own sending and receiving | 223 | 188 |
| Until the anchor reads it | 269 | 52 |
| The link to the executor | 144 | 138 |
| Waiting for a thread | 316 | 308 |
| The guest | 65 | 61 |
| Waiting for the entry to be closed | 818 | 518 |
| Two bookies' write and sync, and the gate | 1,105 | 882 |
| The link to the anchor | 329 | 105 |
| Until the anchor writes it | 204 | 134 |
| **All** | **3,698** | **2,530** |

The guest was 2% of it. Nearly half was waiting on purpose, to save CPU. A later trace of the finished code, while fault tests shared the disk
and first checkpoints the cores, came to 3,672 µs, with 1,271 at the bookies.

## One change after another

The EPYC, in turn, with 2 MB heaps. Medians of three runs of 6 s, and the range. Native took 167 µs an event.

| | CPU, µs/event | Of that, bookies | p50, ms | p99, ms |
|---|---|---|---|---|
| Sockets on Tokio's threads, as before | 201 (190–248) | 27 | 4.5 (4.3–6.4) | 28 |
| The crew serves the sockets | 200 (181–233) | 28 | 4.4 (4.0–5.4) | 19 |
| and bookies' logs are zeroed | 195 (180–238) | 26 | 4.3 (3.9–5.3) | 22 |
| and Go's calls are switched | 206 (179–219) | 31 | 4.5 (4.0–5.0) | 26 |
| and the anchor is not paced | 169 (166–192) | 25 | 3.3 (3.2–3.7) | 13 |
| **and the gap between entries is 1 ms, not 1.5** | 204 (177–204) | 33 | 3.3 (2.9–3.4) | 11 |
| that, with a pace of 100 µs | 206 (190–215) | 33 | 3.6 (3.2–3.8) | 13 |
| that, with a crew half as patient | 208 (206–211) | 32 | 3.3 (3.2–3.3) | 16 |
| that, with no bookie trailing | 220 (217–225) | 40 | 3.2 (3.2–3.2) | 17 |

**Only the pace and the trailing stand out of the drift here.** The rest was kept on the strength of the narrower measurements below.

**The anchor's pace was a mistake.** [Measured alone](anchor-threading.md#pacing), it saved a third of the anchor's CPU. In a cluster it
saves 2 µs, because the gate delivers output in batches anyway, and it costs half a millisecond. It is now off unless asked for.

**The gap** is a plain trade: on the Xeon, 1 ms for 1.5 took 0.33 ms off that stage and cost the bookies 7 µs an event. At 0.7 ms it was
0.15 ms and 6 µs more. We went as far as the aim needs. **Trailing pays:** 7 µs an event, for a tenth or two of a millisecond.

## A sync that writes no metadata

BookKeeper's write-ahead logs are sparse, so nearly every sync allocates a block. 800 appends of 3.5 KB with `fdatasync`, one run each on the Xeon's ext4:

| The file is | p50, µs | p99 | CPU |
|---|---|---|---|
| Sparse, as BookKeeper makes it | 478 | 7,257 | 106 |
| From `fallocate` | 246 | 6,058 | 105 |
| **Filled with zeros** | 108 | 227 | 65 |
| That, with `O_DIRECT` and `O_DSYNC`, 4 KB at a time | 132 | 269 | 78 |

`plugins/bookie/ZeroedJournal.java` plugs into BookKeeper, and keeps the next log ready. In one pair of cluster runs the bookies' stage fell from
1,182 to 882 µs, and their CPU from 34 to 30 µs an event. The price is that the log's bytes are written twice, and 64 MB of disk. Reusing old
logs would spare that, but nothing in them tells an old record from a new one.

Opening the log with `O_DSYNC`, and acknowledging from the thread that writes, saves a thread's hop. One run with it was slower, and one with three
more settings changed was 110 µs quicker. It needs `journalSyncData=false`, which is too easy to misread and to get wrong for so little.

## A table that every instance had to itself

133 harnesses that take turns on one core cost 100 µs an event, and one harness alone 31. So the cost is cache misses, not instructions. The
profile's top was the functions that call indirectly, which Wasmtime does through two arrays of each instance's own. `continuation/src/go/switch.rs`
turns Go's table into a `br_table`, which is code and so is shared. Modules that are deployed already stay as they are.

`benches/crowd.rs` at that commit, on the Xeon, with the fake peers' time included. Each is the median of 60 paired rounds, in one run:

| | Against none | |
|---|---|---|
| **The switch** | **0.70** | A 55 MB module still takes 86 CPU seconds to deploy. |
| Wasmtime's inlining | 0.98 | The artifact grows from 36 to 61 MB. |
| Both | 0.70 | |
| No epoch checks | 0.92 | Only to learn their price. |
| `MADV_HUGEPAGE` on guests' memory | 0.98 | We did not check how many huge pages it got. |
| Code in anonymous memory | 0.96 | |

**A cluster shows much less than that:** on the EPYC nothing beyond the drift. Four allocators side by side on one core took 86 µs (glibc),
83 (on huge pages), 87 (mimalloc) and 84 (on huge pages), so glibc's stays. An earlier try on separate cores had promised 16%, which was noise.

## No threads for the sockets

An event went from a Tokio thread to the crew and back, and so did every answer from a bookie: 5,000 wake-ups a second, at about 20 µs each on a VM.
Now the links and the log have a runtime without a thread. A crew thread turns it between tasks, and one that has no task waits in it. If all who
work are held up, the tick that ends slices calls another, so a lone long slice can keep the sockets waiting for about 3 ms.

Tokio's threads went from 11 µs an event to under 1, but most of that moved to the crew. Side by side with the old crew the executor took 107 µs against
114, in one pair. Always waking the lowest-numbered thread, to keep to fewer cores, gained nothing.

## The tail is compression

The slowest hundredth was slow at *every* stage, and only while first checkpoints were being compressed. Those four threads were nice, yet each had 83% of
a core while the crew waited longer than it ran: to the kernel their cores were taken, so all the others queued for the remaining four. A thread
in `SCHED_IDLE` leaves its core looking free. With 40 MB heaps on the EPYC, p99 was 62, 35 and 35 ms before, and 18, 13 and 17 after.

Such a thread starves when no core is free, so a job goes to the nice threads if the whole crew is at work. At four times the load that is often, and the
tail is back. Counting a crew that had been idle in the last 100 ms as having slack (commit `2ff83e9`) did not help: p99 was 330 and 129 ms, against 149.
Shorter kernel time slices for the threads that carry events gave no clear result in four runs.

**The idle class was a mistake, and is gone** (it is in `fb23b11`). It was chosen on a machine with cores to spare. In the first full-size runs with it, 30 moves at once
stalled even bystanders for 0.8 to 2.1 s, where a run without it had given 0.2, and a healthy executor was evicted. That host was busier too, so we tried
24 moves on eight cores of the Xeon, side by side, and then with the cores exchanged:

| | Worst stall | Bystanders' p99 delay | Executors' CPU, µs/event |
|---|---|---|---|
| `SCHED_IDLE` | 1,575, 659 ms | 299, 198 ms | 602, 596 |
| **Nice threads** | 656, 264 ms | 46, 50 ms | 451, 463 |

A third round, of nice threads only and beside other work, gave 620–720 ms. Our reading is that a thread which maps and unmaps buffers is starved while it holds
the lock on the address space. The filler's source had a comment that warned of exactly this.

## Four times the load

An anchor gave its link one read of 32 KB for each turn of a thousand sockets, and in one trace output waited 48 ms there. A link now gets sixteen. Without
tracing, the one undisturbed pair showed little: p50 21 and 20 ms, p99 93 and 84. On thirteen of the Xeon's cores, which this load fills to 85%, one run of all these changes
gave 12 and 75 ms against 24 and 97 without; others gave up to 29 and 149. **That misses the aim of 50,** and sixteen cores were not to be had.

## Overload

A surge of three minutes showed what 12 s had not: memory held at 3.9 GB for a minute, and then rose by 22 MB a second to the end. That run also failed one
of the lab's checks, and the script did not say which; delays reached 19 s on a machine with a load average of 130, so the limit of 30 s on a stall is the likely one.
By our reading, drafts were piling up behind compactions, two at a time, each of which queued behind a job from every program. A compaction now skips that queue when the
executor is behind. Memory then levelled off at one and a half times capacity.

At twice capacity it was still rising after 200 s, at 7.1 GB, and some users stalled for over 30 s. We guessed that guests which had sunk to the nice threads were
queueing behind compression, and gave that threads of its own. **The stalls remained,** so the guess was at best part of it.
[The benchmarks](benchmarks-up-to-0.3.0.md#overload) have that run.

That did not cure the stalls. At 2.3 times capacity the median wait was 1.5 s, and some users still waited over 30. A relayed event takes one turn
in the crew's queue, which was a third of a second long. But the end of a turn is 50 ms of computing, and each 2 ms of that went to the back of the queue
twice. A guest that is deep in a computation now keeps its thread for a quarter of the queue's length, up to 40 ms, and is judged by its CPU time
and not by the clock. The same surge of two minutes then passed, where it had just failed. **One of six minutes still failed,** so this is no cure. The model does not slow down, and at
under half its pace the longest answers end 13 s late whatever we do. With no queue, nothing has changed.

## Not tried

- **The first token** in `agents.json` is mostly the harness's own work on a prompt of up to 800 KB: natively its p99 was 22 ms, in one run of 300 harnesses.
  There Driftwood's went from 23 to 19 ms, but with all 1,000 on fifteen cores it was 36.
- **HTTP/2 to providers.** Connections are pooled, and the anchor's read is 52 µs of the delay.
- **Fewer host calls.** Go's scheduler makes them, and a journal is keyed by their number.
