# Cheaper checkpoints

2027-01-01

## The problem

Real agents rewrite state and build large prompts, so `tool-loop` dirties some 10 KB for each event. A profile of its first
checkpoints had two surprises.

- **Fresh memory was the largest item.** Clearing new pages took a sixth to a quarter of the executors' time. We counted fourteen freshly
  mapped buffers on a stored byte's way: the raw copy, the layer, the worker's file, the executor's copy of that, the merge, the
  ciphertext, three downloads, and so on. Huge pages made it worse on a VM, whose host first has to find each one.
- **Two thirds of the workers' background time was zstd,** and most of that was looking for repeats.

## Compression

zstd's negative levels look for repeats in fewer places, but also leave out entropy coding, which is where
[most of our gain is](image-format.md). The two can be set apart. Blocks of 16 KB, as ratio · MB/s, on one core of a loaded VM:

| | The lab's text | English | Rust source | A CPython heap |
|---|---|---|---|---|
| Level 1, as before | 2.24 · 222 | 2.21 · 194 | 2.78 · 237 | 3.21 · 261 |
| Level −3, with Huffman | 2.06 · 482 | 1.95 · 238 | 2.46 · 397 | 2.84 · 339 |
| **Level −8, with Huffman** | 1.98 · 766 | 1.78 · 502 | 2.09 · 321 | 2.49 · 439 |
| Huffman nearly alone | 1.92 · 1,022 | 1.66 · 850 | 1.61 · 569 | 1.91 · 594 |

Every stored byte is then sent, encrypted and synced twice, so the fastest is not the cheapest. Level −8 costs 13 to 33% more bytes, and flatters
the lab's text: real heaps gain less. Decompression is a third faster too, and the format is unchanged.

## Moving each byte less often

| Before | Now |
|---|---|
| A capture copied every changed page, and then compressed the copies. | A large first pass compresses pages as it reads them. One that is written again leaves a dead slot. |
| The layer was copied to a file, and the executor read that. | It is written to a file in memory, which the executor seals and maps. A worker is given the same file. |
| Each merge, ciphertext and download had a new mapping. | The executor keeps a few for ten seconds. |
| The standby dropped its drafts, and downloaded the layer that was made of them. | It merges them itself, and checks that the result fits the chain. |
| All new heaps were compressed at once, and then queued for the store. | Three at a time, from the capture to the end of the upload. |

## What we kept

- **Reading each layer back.** An owner's unsynced file is no substitute for knowing that the store has it.
- **A draft after 30 ms of a guest's time.** Drafts are a sixth of a full executor's CPU. Making them half as often would save perhaps
  half of that, and lengthen every failover, which counts for more.
- **Checkpoints every 40 s.** A Go heap of this size is rewritten once in several minutes, so a longer interval would store the same bytes later.

## A wrong guess: machine code on huge pages

An event's time in Wasm is spread evenly over some 430 functions, which looked like misses of the TLB. Copying the code to huge pages seemed to save
a tenth of an executor's CPU, in two pairs of short runs, and nothing in two others. Then `FilePmdMapped` showed that the kernel
had been mapping 20 MB of it that way all along. We dropped the change.
