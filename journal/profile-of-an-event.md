# A profile of an event, and what each idea gained

2027-01-08. It follows [the first attempt](cost-of-an-event-with-holders.md), after which `tool-loop-dense` cost 714 µs an event, against 683 for 0.3.0 and an aim of 400.
Three changes took off 14 to 24 µs, which is less than runs differ by. **The aim is still missed, and nothing that was tried would reach it.**

## The profile

`perf` on 9ad2e0dd, a release build with all 399 programs, on eight cores of a busy VM. Heaps were 2 to 6 MB and disks were in memory, so the total was 536 µs and not 714.
The samples came within a seventh of `/proc` for each part but the workers, where those woken during the recording were missed. Their shares are from a second run, with 130 programs of 5 to 30 MB, that had them all.

| Part | µs | Of which |
|---|---|---|
| Guests' threads | 204 | 58% guest code, 21% the host and libc, 6% page faults, 5% loading pages after a sleep |
| Captures | 51 | Two fifths zstd |
| Executors' I/O threads | 66 | Our code and libc 35, in which no function has 2; the kernel 22; zstd 3 |
| Their general threads | 58 | Writing to files, half of them in memory, 11; sealing and unmapping 4; reading and decrypting 4 |
| Their background threads | 27 | Compressing blocks again 10; filling and sealing files in memory 9 |
| Journal nodes | 72 | Netty's thread 34, the two that write and sync 16, Java's compilers 10 |
| Anchors | 35 | Half is the kernel |
| The rest | 23 | |

A turn of 255 events makes 2.8 drafts of 470 KB. Each byte of those was put in a fresh file in memory seven times on its way.

## The runs

One run each on a 32-core EPYC that ran nothing else, with heaps of 5 to 30 MB, from 42 to 74 s. That window has no uploads. **Its host stole CPU,** so compare each figure with the anchors', which no change touches.

| µs an event | Stolen | All | Anchors | General | Background | Captures | Guests |
|---|---|---|---|---|---|---|---|
| 9ad2e0dd | 9% | 823 | 55 | 101 | 40 | 75 | 296 |
| The three changes | 7%; 6% | 759; 743 | 51; 51 | 84; 84 | 24; 23 | 70; 69 | 277; 271 |
| Those, with two general threads, chunks forwarded every 250 ms and one upload at a time | 0% | 643 | 47 | 72 | 22 | 63 | 244 |
| Those, with half the drafts, no lines, less checking before sleep and two uploads at a time | 3% | 746 | 52 | 112 | 15 | 63 | 272 |

The last row ran first. An earlier first run on a fresh machine also had 25 µs more in the general threads, probably for memory that the host had yet to provide.

## Kept

Together, and scaled by the anchors, they save 24 µs. They were not timed apart, but mostly work in different threads.

| | Gain |
|---|---|
| **Merges go to spare buffers.** Nearly every one is written or sent at once, and no worker needs its file. A spare of which no user needs half now counts as idle, or one merge of a heap would be kept for ever. | About 14 µs, in the background threads |
| **Layers are verified sixteen blocks at a time.** A whole chain is read before each sleep. Each block of 8 KB took a system call, and the decryption of 12. | With the next, about 10 µs in the general threads. It grows with the heaps. |
| **Seals interrupt no other core.** `F_SEAL_WRITE` has every core drain its page lists, unless the last writer's core does it. So a worker seals its own draft, and a standby uses `F_SEAL_FUTURE_WRITE`. | 1 to 3 µs, by the profile |

## Not kept

The code was on the branch `cost-knobs`, which is lost. Counts of bytes are from six clusters of 30 programs that ran side by side for 73 s.

| Idea | Gain by itself | Why not |
|---|---|---|
| **Each executor's workers on one core** | Guests went from 249 to 197 µs in the run with nothing stolen, and fell by 26 to 51 in the other four. Windows of 8 s. | The p99 went from 20 to 26 ms, and to 32-55 in the others. It is the largest gain that is known, and [the earlier objections](packing-workers-on-a-core.md) stand. |
| Drafts after 60 ms or 4 s | 414 drafts for 726, but only 6% fewer bytes. About 16 µs, with lines off too. | Heirs are short of CPU when a rack is lost, and would replay twice as much. |
| No draft while the guest computes | None: 726 drafts of 340 MB, against 726 of 342. | |
| Pages that change often in blocks of their own | None: merges compressed 53 MB again either way, and copied 920. Without lines, 61 against 69. | |
| The binary's code in huge pages | By two profiles on the busy machine, about 8 µs in workers and 2 in I/O threads. | On the quiet machine, `MADV_COLLAPSE` gave no huge page. I did not find out why. |
| Two general threads, and forwarding every 250 ms | About 5 µs together, and 0.09 wake-ups. | Both are on a failover's path, and that price was not measured. |
| Before a sleep, reading only the files that are new since the last | Not seen apart. 6 µs by calculation. | A program that has loaded all its pages would give up a good copy on trust. |
| One or two uploads at a time | The first 30 s still had a p99 of 54 to 59 ms with one. With two they had 64, 33 and 20. | The runs without a limit had CPU stolen, so nothing is shown, except that it is not enough. |

## The last run

adbe3a4c on the same kind of machine, with nothing stolen. **It is one run of each, and 0.3.0 did not take turns with it.**

| | |
|---|---|
| `tool-loop-dense`, heaps of 5 to 30 MB, from 60 to 165 s | **729 µs** an event: guests 247, captures 62, I/O threads 75, general 129, background 31, journal 87, anchors 45, store 18, metadata 17 |
| The same run | A p99 of 43 ms over all of it, 23.3 KB an event at the disks, and 11,826 MB |
| A lone stream | 2.1 ms at p50, and 8.7 at p99 |
| The template's agents (`languages.py cpu-dense LANGUAGE --replicated`), side by side on eight cores each | Python 1,573 µs, of which its workers took 1,185. TypeScript 1,313 and 959. |

The dense run was its machine's first. The first before these changes took 771 µs, with 122 in general threads and 49 in background ones, and the two after it took 710 and 714.
So **only the background threads' gain is confirmed, and the total shows none.** `tool-loop` and `crash-at-peak` were not run. Nor have the agents a native figure:
Python's run was cut short, and `languages.py` cannot bundle the TypeScript template's `index.html` for Node.js.

## Wrong guesses

- That forwarding chunks was much of the general threads' rise. It was already one message in 50 ms for all programs.
- That drafts are mostly the same busy pages again. Nearly all their bytes are new text, so no schedule saves many.
- That hot pages among cold ones make merges compress again. Only 6% of the bytes are, whatever the order.
- That periodic work grows with programs enough to matter. Heartbeats, usage and the supervisor take 6 µs together.

## The floors

These are worked out from the runs above, and not measured.

**CPU.** Guests' threads take 245 µs where all of a native process takes 160. The same records replay in about 65, so most of it is cold caches, and one core for all workers only brings it to 200.
Hashing and compressing a turn's pages take 35, and writing them on three holders and two store nodes at least 50. With one entry a tick and no other, journal nodes would take 45, I/O threads 60 and anchors 45. The rest is 20.
That makes **about 450 µs, or 2.8 times native,** with every known price paid. Less needs fewer wake-ups for a token, which is a longer `max_delay`, or fewer copies.

**Disk.** Each holder writes 4.4 KB an event and a store node about as much, so five copies are 22 KB before any compaction. Half as many drafts changed nothing. Only fewer copies or [stronger compression](less-state.md#not-built) would reach 20.

**The p99 over a run.** Once first checkpoints are stored it is 19 to 21 ms, of which 15 are `max_delay`. The miss is the first 30 s, in which every heap goes five times to the disk that the journal shares.
[Pacing](pacing-by-the-journal.md) has now lost twice. A disk of its own for the journal is still untested.
