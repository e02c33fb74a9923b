# Loading only what is touched, and letting cold pages leave

2027-01-01

## The problem

A restore was lazy only for a moment: a background thread then decompressed the whole heap. That was a third of `tool-loop`'s CPU, and came just when the
survivors of a failover had least to spare. And a harness that was awake kept all its old conversation in memory, so executors took half as much
again as native processes.

## One mechanism for both

A memory has a *backing*: the layers that its missing pages come from. A restore starts with all pages missing. After each checkpoint the owner keeps the
new layer on its disk and makes that chain the backing, which also frees the files of the old one. Evicting a page is then just making it missing again.

- **A prefetch only reads the files into the page cache.** A touch then costs tens of microseconds, and untouched pages nothing. A planned move still
  loads everything, as nobody is waiting. So does a program whose owner has no disk to spare.
- **Pages are evicted on the guest's own thread,** a few megabytes between two time slices, so no write can race with it.
- **The kernel does not report reads,** so the way to find out whether a page is in use is to evict it. One that comes back is left alone four times as long.
- **A program that rewrites its heap within five minutes keeps it.** It would get every page back. So does one whose checkpoint is under 8 MB.

We did not build swap, for [the reasons that sleep had](sleep.md), or idle page tracking, which needs privileges.

## What it costs

`tool-loop` without faults, one run each on a quiet 32-core VM, settled. Every program was evicted, as the last rule came later.

| | Pages stay | Pages leave |
|---|---|---|
| Executors' summed RSS; their private memory, GB | 30.5; 25.2 | **12.6; 7.3** |
| Executors' CPU, µs an event | 525 | 543 |
| Added delay, p99, ms | 26.5 | 32.4 |
| The same for a first token, and after sleep, over the whole run | 109, 176 | 138, 215 |
| The worst stall of the whole run, ms | 240 | 295 |
| Executors' disks, over the compressed heaps | 1.65× | 2.81× |

Memory falls by more than half for a few percent of CPU, so it is the default. The slowest requests are a quarter slower, which is why the busiest programs
are now spared. On a slow disk, turn it off with `--evict-above-percent 100`, or keep it for when memory is short with 50.

## What it risks

A program that is awake now depends on its owner's disk. If a file goes bad, the guest's slice is thrown away and the program fails over, as
it always could just after a restore. The store and the standby still have their copies.

## A trap

A prefetch skips blocks that it believes present, and then lets go of the layers. A block that was touched and *then* evicted would have been skipped, and
read as zeros for ever after. We saw that while writing it. So did we that a prefetch of older layers could bring back an old copy of an
evicted page. Each has a test.
