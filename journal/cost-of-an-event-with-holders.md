# What an event costs with holders, and why it was not halved

The aim was 2.5 times the CPU of native processes on `tool-loop-dense`, from 4.3. **It is missed.** The work on the event's path saved 6% there, and 13% at peak load.

## How it was measured

`python3 -m benchmarks.cost`, with release builds and replicated stores, on ten cores of a 32-core VM whose load average was 150 to 270. Other clusters used the same disk.
**Every figure is one run,** at a reduced size, and windows of one setting differed by up to a tenth. The windows began after first checkpoints were stored and ended before the next, so they leave out the store's share.
Java was still compiling in them, for 5 to 13 µs an event.

Only [the last section](#against-030) has figures from a quiet machine, or against 0.3.0. A first attempt at those ended while its 399 programs were being started, and the error was cut off.
The lab retried a start only if *one* executor was overloaded, which is the likely cause and has been corrected.

| µs an event | `tool-loop-dense`, 200 programs of 4-8 MB: 344cd7b9 | After | `crash-at-peak`, 100 programs of 4-8 MB: 344cd7b9 | After |
|---|---|---|---|---|
| Guests' threads | 202 | 190 | 100 | 89 |
| Executors' I/O threads | 104 | 83 | 47 | 35 |
| Journal nodes | 115 | 121 | 41 | 38 |
| Anchors | 40 | 45 | 27 | 27 |
| Captures, feeds and merges | 146 | 138 | 36 | 33 |
| Metadata nodes and controllers | 33 | 22 | 7 | 5 |
| **All nodes** | **653** | **614** | **262** | **229** |
| Against native: 187; 120 | 3.5× | 3.3× | 2.2× | 1.9× |
| Wake-ups | 6.3 | 4.7 | 2.8 | 2.1 |
| PSS, GB | 6.4 | 6.5 | 4.0 | 4.0 |

The template's Python agent (`languages.py cpu-dense`, side by side with `native-dense` on the same cores) took 1,870 µs against 859, which is **2.2×** where the aim is 1.4. Its workers alone took 1,323, so no change
to the event's path can reach that. It [had been 2.6×](cheaper-interpreters.md#in-a-cluster) on another day, which is no fair comparison. TypeScript and `tool-loop` were not measured.

## The profile

Of a guest's thread at 344cd7b9, 113 µs were guest code, 40 the host and its C library, and 42 the kernel. A quarter of the guest code is the work at the end of a turn.
Outside that and zstd, **no function of the host, the executor or the anchor has 2 µs.** Even those of a dozen instructions take half a microsecond or more.
We infer that each thread starts with cold caches and TLB whenever it is woken; the VM has no counters. So cost follows how often a stretch of code is entered, and hardly how much it does.
At four times the rate, the same I/O thread takes 35 µs an event and not 83.

## The larger changes

[One I/O thread](one-io-thread.md), [answers in shared memory](answers-in-shared-memory.md), [gathering only in company](gathering-only-in-company.md) and
[a listing of the whole index](bugs/custody-read-the-whole-index.md) were kept. [Packing workers on a core](packing-workers-on-a-core.md) was not.

## Smaller changes

| | Found by | Gain by itself |
|---|---|---|
| A slice is not ended in its first 1.5 ms | Reading. The CPU timer runs on from one slice to the next, so it cut tokens' slices in two, and the second half's output counted as urgent. | Not measured apart. |
| Workers read the clock through the vDSO | The profile. `rustix` looks for it at the first reading, which came after the sandbox had closed. | About 2 µs, by the profile. |
| Write-ahead logs are zeroed 4 KiB at a time | Journal nodes were charged 48 KB of writes for an event of 70 bytes. Linux had cached the log in pieces as large as the filler's writes, and each sync walked one. | The charge fell to 1.7 KB. That is accounting, and not bytes on the disk. About 2 µs, by the profile. |
| The third bookie gets entries every 100 ms, and not 20. **Undone.** | Calculation: with an entry every 12 ms, it still synced for every other one. | **None seen.** Commits here probably took over 3 ms, after which all three get everything at once. It left each entry with only two copies for five times as long, so the delay is 20 ms again. |

## What is left, by size

- **State, 138 µs.** A quarter of it is zstd. The executors' general threads are woken 0.5 times an event, mostly for drafts.
- **Entries that are no tick's.** Each executor wrote 175 a second, of which at most 83 were ticks'. By our count a turn causes ten urgent ones: its prompt, its first tokens, its end, and the tool's call and result.
  If they waited for the tick too, some 80 µs would go. But the manifest promises that they do not, so it was not built.
- **Output waits for every program's records,** and so forces an entry even if its own cause is on its way already. Holding it only for its own would save about two entries a turn. That changes the gate, for 2%. Not built.
- **Guests' timers** wake a worker and the I/O thread apart from the ticks. Rounding them up to a tick might save 8 µs. Not built.
- **Anchors are woken for each token.** `SO_RCVLOWAT` would let them read at the tick instead, but the end of an answer would then wait too. Not built.

## Against 0.3.0

**The reduced runs above flatter it.** Afterwards `a806958` and `b27bbb92` took turns, three times each, on a quiet 32-core EPYC. `tool-loop-dense` had all 399 programs, with heaps of half the size so that they fitted the disk.
The window was from 60 to 165 s. That is less than the new design's three minutes between checkpoints, so its store may be understated. Native ran once, and took 160 µs.

| µs an event | `a806958` | `b27bbb92` |
|---|---|---|
| **All** | 647, 683, 705 | 771, 710, 714 |
| Guests | 228, 247, 256 | 257, 250, 246 |
| The rest of the workers | 56, 62, 64 | 66, 60, 61 |
| Executors' I/O threads | 95, 104, 108 | 81, 76, 77 |
| Their general threads | 64, 49, 49 | 122, 97, 98 |
| Their background threads | 17, 18, 18 | 49, 46, 45 |
| Journal nodes | 78, 85, 91 | 97, 86, 92 |
| Anchors | 42, 45, 47 | 48, 47, 46 |
| Metadata nodes | 27, 29, 29 | 17, 16, 16 |
| Store nodes | 27, 29, 29 | 16, 16, 15 |

So an event costs **4.5% more than in 0.3.0,** where the aim was half. I/O threads, metadata and store saved 53 µs, and executors' other threads took 77 more.
That is probably feeding and merging for two standbys, but it was not profiled. Memory is the same, and the disks wrote 22.2 KB an event against 21.5.

The p99 of added delay over a whole run was 64, 54 and 49 ms, against 69, 72 and 68. A lone stream's median was 3.1, 2.2 and 2.2 ms, against 11.2, 10.8 and 10.7.
