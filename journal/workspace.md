# Files in a second memory

2027-01-08

## The problem

An independent review tried to build a coding agent, and could not: `/tmp` was full at 31 MiB. It was a tree of maps in the host's state, which every capture encodes whole and
every restore decodes and checks whole. The aim was 4 GiB, at the same moment as the heap, with a failover that does not notice them.

## Where the files live

| Option | |
|---|---|
| In the guest's own memory, by a library | Three languages, 4 GiB for heap and files together, and `cp` and upgrades would need the guest's help. |
| Objects of their own in the store | A second kind of thing to hold, repair, encrypt and collect, and a commit that must join it to a checkpoint. |
| Contents in a second memory, names in the host's state | Half the code. But 100,000 names are some 5 MB in every draft, and are parsed at every restore. |
| **All in a second memory** | Chosen. [The layer format](layer-format-2.md) had room for it, and executors, holders and the store did not change. |

Only the last was built. Of existing file systems in Rust, FAT has no links and scans its directories.

## The layout

- **Zeros are an empty file system,** and the memory is mapped at the first write. A program that writes no file pays nothing.
- **A directory is a digital search tree over the names' hashes.** It needs no balancing, and hostile names cannot make it deeper than a key is long. A list in the order of creation was
  my first plan, but a listing cannot go on from an entry that has been deleted. A key can be a cookie.
- **Quotas count lengths and names, and not blocks.** So no call can fail half-way, and nothing is ever undone. The price is that holes count. `/tmp` counts exactly as in 0.3.0: by blocks,
  16,000 files of 1 KiB would no longer have fitted.
- **Open handles are in the host's state,** and there are no access times, so reading dirties no page.
- **The host sees every write,** so a capture after none skips the kernel's scan of the page tables, and keeps the memory's id.
- **Freed blocks become the kernel's page of zeros,** just before a capture or once 16 MiB wait. SQLite's journal is made and deleted at each transaction, and reuses its blocks without a system call.
  Discarding alone would be wrong, since a missing page means "as in the backing". The blocks of nodes and entries are reused but never freed: about 200 bytes for each name that there has been at once.

The comparison with Linux, of random calls through restores and evictions, found no difference. I had taken the order of errors from how the kernel checks them. A test that puts zeros or other pages
in place of the file system's own found one panic, which matters because a page that cannot be loaded reads as zeros until the slice is thrown away.

Programs that 0.3.0 started keep the old code, since inode numbers and the order of listings are in their journals' digests. A record at the first start says which kind a program has.

## A restore that does not grow

The layout reads nothing at a restore, but the machinery beneath it did. Executor and worker each parsed every layer's whole index, 46 bytes for each 16 KiB, and the worker planned every page.
For 2 GiB that is 6 MB and half a million pages. I reckoned 25 ms, and built the following without timing that.

A run of 512 index entries of the second memory is now a *section*, which the index names with the regions of 8 MiB that it has pages of. A region is planned at its first fault. A restore
had checked the sum of all pages' checksums, to catch a bad merge. The host's state now has a sum for each region, so the same check is made as a region is planned. Heaps are as they were.

## What was measured

`benchmarks/workspace.py`, with 2 GiB in 100,000 files: a release build, on eight cores of a machine with a load average near 200, with everything in tmpfs. So small differences mean nothing.

| Seconds, in two runs | Native | Workspace |
|---|---|---|
| Write all | 3.14, 3.00 | 2.40, 2.59 |
| Read all | 1.48, 1.37 | 0.89, 0.74 |
| Read all, and compare each byte in the guest | 1.71, 1.63 | 2.71, 6.86 |
| Read all for the first time after a failover | | **9.31, 11.07** |

| The stall at five kills, with `--wipe`, ms | Median | Range | Of which loading; replay |
|---|---|---|---|
| No files | 19 | 13 to 26 | |
| 100,000, and none in use | 29 | 20 to 48 | 4 to 11; 4 to 20 |
| 20 in use | 26 | 16 to 47 | 4 to 12; 10 to 23 |
| Each turn reads any one | **83** | 65 to 124 | 5 to 8; 33 to 109 |

The other run's median with no files was 32 ms, and its loading took 5 to 9. So loading does not grow with the files, but this machine cannot show the aim of 20%. The last row misses it outright:
replay must fault in and plan what the live program had in memory. Drafts are spaced by live CPU time, which does not see that. Reading cold files is six times slower than native, at one fault for
each 16 KiB. Reading ahead within a file was not tried.

**Without `--wipe`, most stalls were 0.6 to 1.2 s.** The benchmark restarts each executor that it kills, and a restore verified every byte of the files that an earlier boot had left. My first fix read them at
boot, and changed nothing: only a write had ever marked a copy as verified, so each restore and each wake had been paying this again. Chains over 128 MiB are now verified at boot and marked. **That did not cure it.** On a quiet machine, with `bca94e74` and 3 s to settle before each kill,
the last ten failovers stalled for 564 to 660 ms. So even a time suggests that all 2 GiB were still read.

They were. With 25,000 files the timelines had 174 to 237 ms of fetching, and the executor's log had a warning for each file, a millisecond after its boot: it verified them before the controller had sent
the data keys. It now waits for those, and does so from 32 MiB. The rig of the holders' tests has its keys from the start, which is why no test saw it.

| Seven kills with `--files 25000` and no `--wipe`, on a busy machine | Stalls, ms |
|---|---|
| Before: a release build, with 20 files in use | 30, 24, **254, 219, 208, 280,** 42 |
| After: a debug build, with none in use | 25, 34, 35, 71, 45, 19, 27 |
| The same with no files | 29, 32, 33, 34, 16, 42, 45 |

The first two kills have heirs that never restarted. Fetching now takes 1 ms. That was not run again with 2 GiB.

**The first read after a failover is still slow:** 1.8 to 2.7 s for those 512 MB, against 0.3 to 0.6 natively from the page cache. Its profile is flat: about a quarter is zstd, a third the kernel, and 7% decryption and checksums.
Reading ahead on the same thread would save only the signals, so it was not built. Three times native would take decompressing on other cores, or loading files that may never be read.

The test of SQLite passed with 100 faults: 40 kills, half with the disk, 40 upgrades and 20 moves. It first found [an old bug](bugs/python-wrote-at-the-wrong-place.md).

## Upgrades

[`/tmp` was journaled](files-across-upgrades.md) into the new code's first records.

| Option | |
|---|---|
| The same | Gigabytes through the journal while users wait. |
| Store a base of the new code before the commit | Gigabytes to the store while users wait. |
| Name the old code's past, as a fork does | The old module must be kept, and the first capture reads every page in the guest's pause. |
| **Go on with the old chain** | The frozen old code is checkpointed as usual, and that is the new lineage's first checkpoint. Restoring it gives a new guest and the old files. The next layer has a base of the heap and a change of the files. |

Users wait for one small checkpoint, as a first was stored while the old code still served. The costs: an upgrade of a program with files needs the store, and the old heap stays in the chain until the next merge.
Whether the early start can be kept is decided by the files' id in the two checkpoints.

I first allowed a base in the middle of a chain only beside a memory that goes on. The test of merges refuted that: if the files began within the merged run, both memories are bases, on top of an older layer.

The state that old code hands over is of the moment when it began to answer, and the files are of the moment when it is frozen. A timer between the two could commit a transaction. So a change to the workspace
now spoils the answer, as output does. `/tmp` does not, or programs that log there could no longer be upgraded.

**A fork still makes a whole first checkpoint,** which loads all its files. That is done beside the guest, and not in its pause as for a heap.

## `driftwood cp`

Through an anchor it would have had flow control and failover for nothing. But anchors know only users' credentials, and the stream would have had to pass through upgrades. It goes through the controller instead,
in requests of 512 KiB that nobody keeps, eight at a time in the cluster. A write is one record, and the host remembers its id, so a repeat cannot undo what the guest has done since.
One request is under way for each copy, so speed is bound by the round trip and the journal's sync.

## `node:fs`

The package kept a tree of its own in the heap, which it read from the host at the start. That grows with the files, and would not see `cp`. Its storage is now replaced by calls to the host, by path.
Programs may write anywhere under `/`, so the host gives them a root of their own, with `/tmp` and `/workspace` mounted in it.
