# The worst stall was our own checkpoints

## The problem

We had tuned failover for hours on small heaps. In the first full-size runs ([the baseline](benchmarks-up-to-0.3.0.md)) no fault stalled
anybody for more than 2 s, yet `rack-loss` stalled all 260 users for **23 s** before its first fault. Three other workloads did the
same for 3 to 4 s. Only the journal can stop everybody at once, and bookies were being reported as slow.

On one machine the bookies share a disk with the store and every executor's cache, which take 40 GB in the first minute. The cache never
synced, on the theory that this made it free. In fact the kernel saved its writes up and issued them together. The S3 server did sync,
dozens of whole heaps at a time. A bookie's sync waited behind all of it.

## Options

A 4 KB write and `fdatasync` in a loop, while files of 100 MB are written out. One run each, on a shared 32-core VM:

| Writing | MB/s | The small sync: p50, worst |
|---|---|---|
| Nothing | | 0.8, 6 ms |
| Eight files, each with `fsync` | 2,100 | 11, 311 ms |
| Eight, 1 MB at a time with `sync_file_range` | 2,150 | 6, 20 ms |
| Eight, 256 KB at a time | 2,220 | 6, 19 ms |
| **Four, taking turns, 1 MB at a time** | 1,620 | **1.8, 6.5 ms** |

`O_DIRECT` would also bound the queue, but leave a standby's layers out of the page cache, where a failover wants them.

## The choice

Both writers hand the disk one megabyte at a time and then rest: the store for as long as that took, and a cache four times as long. A
cached file can be read as soon as it is in the page cache. An executor downloads two objects at a time, and uploads two large ones.

One run each, on an otherwise idle VM. The second also had gentler background loading and a shorter timeout.

| Worst stall away from any fault | Baseline | Paced |
|---|---|---|
| `rack-loss` | 22,927 ms | none over 250 ms |
| `crash-at-peak` | 4,330 ms | none over 250 ms |

The price is that a standby takes longer to catch up with a new base, and a failover in that time reads the store. In production, give
bookies disks of their own regardless.

The cache's pace has since changed, as it [starved standbys](twelve-executors.md#why-standbys-lacked-layers).
