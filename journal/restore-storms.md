# Restore storms: the store, or a standby's disk

*[Holders](holders.md) have overturned part of this: a standby's copy now comes from the owner, and not from the store.*

## The problem

When a rack dies, thousands of programs need their checkpoints at once.

## Options

- **From the store,** with each executor loading as many programs at a time as it has cores.
- **From a standby,** an executor in another rack that downloads every layer as it is written.

Both are in `6b501f5` and both stay, because the first is what happens whenever a standby lacks a layer. `DRIFTWOOD_CACHE_GIB=0` chooses it
outright. One run each of `crash-at-peak` on an idle 32-core VM, killing an executor with 50 harnesses of 50–150 MB. The store's run ended
after 80 s rather than 150.

| | Store | **Standby** |
|---|---|---|
| Victims' worst stall | 1,036 ms | **427 ms** |
| Getting a program's layers: p50, worst | 738, 959 ms | 129, 271 ms (with a later pause's) |
| Bystanders' worst stall, and p99 delay | 469, 124 ms | 105, 21 ms |
| Executors' disks at their peak | 0.2 GB | 24.6 GB |
| The store's CPU for each event | 7.8 µs | 11.9 µs |
| The whole machine's disk writes in calm times | 75 MB/s | 100 MB/s |

This flatters the store: it is on loopback, serves from the page cache, and gave about 2.5 GB in a second. So we ran both again on nine
eight-core VMs, with the store's link capped at 1 Gbit/s, killing one of three executors that had 15 such harnesses each. One run each:

| | Store | **Standby** |
|---|---|---|
| Victims' worst stall | 9,655 ms | **153 ms** |

By arithmetic alone, 2,700 such programs are 135 GB, or 11 s at 100 Gbit/s. Standbys move none of it during the failure.

## The choice

Standbys. They cost a second copy of every checkpoint and one download of every layer, and their own writes were the cause of
[our worst stall](sharing-a-disk.md) until they were paced.

Programs that were running are restored from the moment of suspicion, and sleepers only once they are assigned. There is no finer order than that.

Later, downloads of whole heaps were admitted too, six at a time and in that order, so that those who have users waiting are not all kept
until the last byte has come. "Awake" stands in for "has input waiting": only anchors know the latter, and a program must be restored
before it can ask them. Standbys also went on to get [drafts](drafts.md).
