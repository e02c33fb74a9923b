# The format of an image

[Level 2](layer-format-2.md) has since added to this format.

## The problem

One format has to be small to write every few seconds, readable a page at a time, cheap to merge, and
checked to the last byte. It is drawn in `crates/image/src/layer.rs`. Figures are from a shared, busy
32-core VM.

## Codec and block size

On the text of the lab's harness, as ratio · MB/s compressing · µs to decompress one block:

| Block | lz4 | zstd -1 | **zstd 1** | zstd 3 | zstd 3, 64 KB dictionary |
|---|---|---|---|---|---|
| 4 KB | 1.24 · 246 · 2 | 1.28 · 252 · 4 | 2.07 · 199 · 8 | 2.04 · 138 · 8 | 2.59 · 121 · 11 |
| **16 KB** | 1.38 · 267 · 8 | 1.51 · 193 · 16 | **2.25 · 198 · 20** | 2.19 · 135 · 25 | 2.64 · 127 · 35 |
| 64 KB | 1.43 · 336 · 29 | 1.57 · 252 · 50 | 2.34 · 252 · 62 | 2.44 · 160 · 65 | 2.69 · 119 · 116 |

Most of the gain is entropy coding, which lz4 and zstd's negative levels leave out. A dictionary saves
15%, but takes 100 ms to train, slows every fault, and would stop a merge from moving blocks between
layers that were trained apart.

We began with 64 KB blocks. But touching a page decompresses its whole block. CPU seconds to restore 133
synthetic heaps of 200 MB and touch 5% of their pages, in aligned runs:

| Block | Single pages | Runs of 4 | Runs of 16 | Ratio on that text |
|---|---|---|---|---|
| 8 KB | 12.1 | 6.4 | 7.1 | 2.65 |
| **16 KB** | 13.7 | 5.5 | 6.1 | 2.94 |
| 32 KB | 19.6 | 7.3 | 5.0 | 3.20 |
| 64 KB | 27.7 | 10.4 | 5.1 | 3.45 |

16 KB halves the cost of scattered access, for 4% more bytes on the lab's text and 17% on this one.

## Checks

Each block has a checksum in the index, and the index has one in the trailer. Opening a layer checks them
all without decompressing, so the cache can map a file and skip its own checksum. A block is checked again
when it is decompressed, because a mapped file may have been read from disk a second time by then.

Layers were first meant to name their parent's checksum. That cannot work: the next capture may come before
the last is compressed, and a merge changes the bytes under its children. They name a digest of the
parent's *capture* instead, which a merge inherits.

## Compaction

A chain of more than 24 layers has its recent ones merged. One that weighs over twice its largest layer
gets a new base. A merge copies any block with three of its four pages still live, and repacks the rest.

The lab's Go harness, driven as in [dirty-tracking.md](dirty-tracking.md), has a base of 49 MB. Merging
recent layers took 20–50 ms, and a new base 230–660 ms. Compressing its layers took about 0.1 s of CPU a
minute. MB written a minute:

| | First base | Layers | Merges | In all |
|---|---|---|---|---|
| First 10 minutes, a checkpoint every 10 s | 4.9 | 6.2 | 3.2 | 14.3 |
| First hour | 0.8 | 7.4 | 9.1 | 17.3 |
| First hour, a checkpoint every 5 s | 0.8 | 8.7 | 9.9 | 19.4 |

**That misses our aim of 10 MB.** The policy was sized for the 2–4 MB of layers a minute that a prototype
had suggested; it writes up to three times the layers, and on the synthetic heap 4.3 MB became 11.4. This
harness compresses less well, and Go spreads fresh garbage over another 100 MB, which a base must hold too
(78 MB). With no merging at all, its first ten minutes would come to 11.1. Letting chains grow to three
times their base would bring the long run to about 11 (calculated, not run), but every restore would
verify up to half as much again. We kept the faster restore.

Both reasons have since gone. With [drafts](drafts.md), a layer is stored every 35 s, and a restore [no longer reads what it does not touch](lazy-or-eager-restore.md#verifying-ahead-of-time).
So a chain may have 48 layers and weigh as much as the memory, and a streaming harness gets a new base before it needs any other merge.
That [filled disks](twelve-executors.md#what-else-was-missed), and the limit is now one and a half times the base, or three fifths of the memory.
