# What gives first at ten times the load

The largest streaming run had a tenth of the 300 executors and 8 million events a second that are wanted. We had
[four guesses](forty-thousand-programs.md#what-we-expected-to-break-next) at what would break, and could not afford the machines to see. But the load falls
into two parts that can each be had in full, cheaply. All runs here are single ones, on VMs whose processors differ.

## The control plane, at its full rate

308 executor processes, 98 anchors and 40,000 programs that only count seconds, on 28 VMs. Each was checkpointed every 5.5 s, as a
streaming harness then was: 7,250 checkpoints a second. The store was a stand-in that keeps objects in memory and answers after 20 ms, as a
provider's S3 might. [The earlier run of this size](forty-thousand-programs.md) had well under half that rate, and nobody had watched its garbage.

**Deleting broke first, and silently.** The controller tidied 16 programs at a time, one layer to a request. That is 800 a second at
best, and it managed 120 to 300. The store had 1.3 million objects after 200 s and was gaining 7,000 a second. With real layers that
is terabytes an hour. No problem was reported, and its list of programs to tidy had no bound either.

It now deletes a program's layers in one request, tidies 128 programs at once without holding up the trimming of logs, and lists each
program once. The same run deleted 13,000 to 35,000 a second while there was a backlog, and went from 916,000 objects to 370,000 in 40 s.

**Pointers were saved late:** every 47 s instead of 5.5. They go in commits of 64 KB, one at a time, so that a failover never waits for
much. A failover uses what the leader has decided, so its tail was no longer for it. But standbys heard of a checkpoint only once it was
saved, and so were eight behind: the rack's heirs would all have gone to the store. Executors also repeated each unanswered report every 2 s.

Larger commits would put 10 MB a second through ZooKeeper, in front of every seal. We made the lag harmless instead. A standby is told
when the leader decides, and repeats wait 10 s. What is left of it is a longer journal, and a longer replay if the leader dies with the rack.

| | Before, with 2 cores for a controller and a metadata node | After, with 8 |
|---|---|---|
| A pointer is saved every | 47 s | 13–15 s |
| 20 executors lost: from the verdict to sealed | 1.3–1.7 s | 0.1–0.2 s |
| From then until assigned | 1.1–1.3 s (one took 0.2) | 0.2–0.3 s (one took 0.03) |

**That is not like for like.** The first run's leader was short of CPU, and its executors were killed where the second's were paused.

**The ledgers are nowhere near their limit:** 620 to 1,052, of about 40,000. The controller's one thread was 43% busy in the first run.

## A rack's failover

At full size, 20 logs are each read by 12 heirs, from some 30 bookies: eight tails for each bookie. Killing two of 14 streaming executors
over three bookies is the same. They were live after 1.2 s, and the slowest heir had spent 0.95 s of that waiting for the log.

1. **A bookie serves one ledger's reads on one thread,** in order. The seal's few reads waited behind every heir's, and took 270 ms.
   They now use BookKeeper's queue for urgent requests, as do all short reads.
2. **A queue looked like silence.** A read that had no answer in 10 ms went to the other two bookies as well. Bulk reads now wait 80 ms,
   and an heir has six under way for a ledger, where it could have dozens.
3. **Every piece of a read asked ZooKeeper** two or three times, once through a quorum. Answers are now shared for 3 s, and asked for again
   only if the read falls short.
4. **An heir kept all that it had inflated,** and needed a twelfth. On a busy VM, splitting 2.5 MB took up to 0.7 s with cores idle; we
   take that for the price of fresh memory, and did not prove it. It now keeps only its own programs' chunks.

`examples/measure.rs` in the journal's crate seals two logs of 14 MB while 24 heirs read them. Stores and clients share one eight-core VM.
Medians, of four first runs on new bookies and of eight later ones, in ms:

| | Seal, first | Later | Heirs' read, first | Later | Ten entries of a live log |
|---|---|---|---|---|---|
| Before | 1,045 | 497 | 1,371 | 495 | 4–17 |
| With the first three changes | 632 | 193 | 1,200 | 517 | 0.4–1 |
| And read-ahead, with a 128 MB cache | 479 | 187 | 863 | 444 | 0.3–0.8 |

So the seal got out of the way, and **the heirs' reads got no quicker.** On the 14 executors those three changes brought the seals to 90–135 ms,
but the programs were live after 1.5 s in one run, and 0.9 s in another with read-ahead. That is what led to the fourth change.

Read-ahead stays off. It caches whatever lies next on the disk, which could be a damaged copy that repair has replaced.

Meanwhile owners began to send their standbys [drafts](drafts.md), which cut a tail to a second or two, and the store's checkpoints to a sixth.
We did not measure the fourth change alone, and all of it together only [on one busy machine](benchmarks-up-to-0.3.0.md#on-separate-machines):
enough VMs were not to be had again.
