# Pacing checkpoints by the journal's sync time: built, measured and taken out

2027-01-08. It follows [the first pacing](sharing-a-disk.md), which stays. The code is in commits `7f984424` and `21e0ae73`.

## The problem

Added delay has a p99 of about 20 ms once a run has settled, and of 80 and more while first checkpoints are written. The aim is 30 over a whole run, and **it is still missed.**

On one machine all nodes share a disk. `tool-loop` builds 20 GB of heaps in about 20 s. They compress to half, and go to three holders and two store nodes: 50 GB.

That the disk is to blame had only been inferred. `benchmarks/disks.py` now times a sync and a sleep of its own beside the cluster. With no stolen CPU, each ten seconds whose median
second had a p99 over 50 ms had a sync of 31 to 42 ms at p99, while sleeps ended at most 1 ms late. Calm ones had a sync of 2. So it is the disk, and not the cores.

## What was built

- **A rate for each executor.** A commit that took 6 ms more than the quickest cut it by a fifth or more, and it rose by 20 MB/s each second, between 48 and 2,000.
- **Two flows had that rate each:** files on their way from the page cache to the disk, and uploads with their reading back. Standbys were never slowed, since a file counts once it is in the page cache.
- **Floors.** A file was written within 20 s whatever the journal said, and an upload within 90.
- **Holding the source back.** With 512 MB unwritten, an owner kept a captured heap for up to 10 s, so that others queued. At most 24 did, since a program with no capture has all its life to replay.

## What it did

`tool-loop` without faults, replicated, with heaps of half the size, over its first 50 s. Release builds on two quiet 32-core VMs. Each row is one run, in the order that they were made.

| Host | | p99, ms | Most dirty pages, GB | Stolen CPU |
|---|---|---|---|---|
| A | Not paced | 86 | 3.0 | 2% |
| A | The first version, with a floor of 24 MB/s and less holding back | 61 | 10.1 | |
| A | A fixed 48 MB/s, above which only the floors went. That of uploads was a quarter | **33** | 10.2 | |
| B | Not paced | 111 | 5.9 | 4% |
| B | As built | 67 | 9.6 | |
| B | Not paced | 84 | 7.1 | |
| B | As built | 86 | 9.3 | 1% |
| B | As built, **at full size** for 90 s | **2,073** | 11.3 | 5% |

The run at a fixed rate had not finished writing when it ended. A full-size run on A, of the first version, had 170 ms with half its CPU stolen. There was no full-size run without pacing.

## Why it lost

**Slower writes did not make quicker syncs.** The sync's p99 was 5 ms while the disk wrote 875 MB/s, and 31 ms half a minute later at 459. On A it was 12 ms at 1,419 MB/s. Something beneath the VM seems
to take the first gigabytes quickly and then to lag, and we could not see it. A controller that assumes otherwise sinks to its floor, and only makes the bad stretch longer: 30 s where it had been 20, in one pair.

**What is not written is dirty.** At a tenth of the free memory, about 10 GB here, the kernel starts writing by itself, with a deep queue. The full-size run passed that, the sync took 931 ms, and users stalled for 3 s.
I infer that the one caused the other. A mechanism that gains nothing clear and may do that is worse than none.

**Holding back did not hold.** Six executors should have had 3 GB unwritten, and had 9. Most of it came before the clock started, while 160 programs built their heaps at once. My guess is that those come
as many drafts that are each too small to queue. Spacing such drafts out, which the second version did, changed little.

## Wrong guesses

- That the sync's time follows the rate of writing.
- That the page cache is a free buffer.
- That the first three runs showed a mechanism that only needed tuning. I put the second version in before it had been measured.

## What to try next

The best run slowed *uploads* most. Store nodes sync each 2 MB, and up to 48 such entries are under way, so pace those alone and leave files as they are. The price is a later first checkpoint.
Holding back has to count every byte that is captured, and not only whole heaps. And the answer in production stays what it was: give the journal a disk of its own. That too is untested here, for want of a second disk.
