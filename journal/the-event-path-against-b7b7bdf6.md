# The event's path against b7b7bdf6: what was met, and what stands in the way

2027-01-10. It follows [the tick](a-tick-that-follows-the-load.md). **Most aims are missed.** The delay is lower wherever cores are idle, and at the customer's density little has changed.

## Method

A quiet 32-core EPYC VM with one disk and Linux 6.18, release builds, replicated stores and default settings. b7b7bdf6 and the commit *Lengthen the tick when other processes fill the cores, and sooner* took turns, three times each.
That commit was measured before the day's changes to admission and standbys were under it. Every answer was checked, and every run passed. A cell lists all runs, in order. The host stole 5% in the old build's first run at density, and at most 1% elsewhere.
CPU is that of all nodes, with Java's compilers. The lab has the same cores as the cluster, except with the relay.

```sh
python3 -m benchmarks.cost workloads/full-executors.json 20 40 54 --programs 399 --heap-mb 10-30     # natively: 4 12 --native
taskset -c 0-4 python3 -m benchmarks.cost workloads/one-executor.json 20 38 --lang c --cpus 0-1
taskset -c 8-31 python3 -m benchmarks.cost workloads/tool-loop-dense.json 15 40 --heap-mb 5-15       # at the same time as the relay
node run.js replicated 16 133 --seconds 6                                                            # as benchmarks/peers says
```

## The table

| | b7b7bdf6 | Now | Aim |
|---|---|---|---|
| **399 Go agents, while first checkpoints are stored** (20 to 40 s): p50, ms | 40, 52, 50 | 39, 48, 43 | |
| p99 of the median second | 86, 95, 98 | 80, 91, 85 | |
| µs an event. Natively 199, 196, 192 | 240, 225, 220 | 245, 232, 231: **1.18×** | 1.2× |
| **The same from 40 to 54 s:** p50 | 18.9, 19.3, 16.4 | 15.5, 19.2, 15.5 | 5, missed |
| p99 of the median second | 36, 40, 36 | 26, 38, 27 | 12, missed |
| µs an event | 214, 229, 230 | 208, 231, 206: **1.06×** | 1.2×; 1.0× when cores are short, missed |
| p99 of the whole run | 103, 97, 104 | 95, 93, 93 | 25, missed |
| **The C relay on two cores:** µs an event | 67, 62, 62 | **55, 55, 62** | 50, missed |
| p50/p99, ms | 31/96, 21/69, 21/66 | 17/49, 16/42, 16/45 | |
| **Peers, 16 streams:** p50/p99 | 10.6/17.9, 10.3/18.0, 10.1/17.3 | **2.8/7.1, 2.8/9.5, 2.7/7.3** | Half of Restate's p99, missed: see below |
| µs an event | 400, 417, 355 | 866, 896, 822 | No more than Restate's |
| **Peers, 133 streams:** p50/p99. Restate has 12.2/23.0, 11.2/21.3, 11.9/23.3 | 11.8/18.6, 11.3/18.1, 10.9/17.8 | 8.9/18.4, 6.5/16.7, 7.4/16.4 | A p99 of 11.5, missed |
| µs an event. Restate takes 261, 259, 261 | 123, 125, 118 | 173, 194, 187 | Met |
| **`tool-loop-dense`:** µs an event. Natively 143, 142, 143 | 880, 971, 1,030 | 1,193, 1,168, 804: **8×** | 3×, missed, and worse than it was |
| p50/p99 | 11.3/21, 12.6/23, 18.2/32 | 3.9/14.5, 7.4/18.9, 3.2/11.9 | |
| p99 of the whole run | 55, 57, 61 | **326**, 57, 26 | |

Some uploads went on after 40 s, in the old build's last two runs at density and the new one's second. Without them it is 214 µs against 208 and 206.
The window of `tool-loop-dense` has every program's first checkpoint, so it overstates a long run. The new build's third run stored none in its window, and we do not know why.

**Restate's line for 16 streams was lost** from these runs' output. On another day it had a p99 of 11, 19 and 11 ms, at 1,216 to 1,317 µs. By those the p99 is two thirds of Restate's, and not half.
We ran both again on four cores of an overloaded machine, whose disk was busy. Driftwood had 7.8/30, 6.2/24 and 7.9/82 ms at 744 to 781 µs, and Restate 6.1/21, 4.6/17 and 8.7/48 at 743 to 857. So **there Restate had the lower p99,** with one copy to sync against three on that one disk.

## What stands in the way

**While first checkpoints are written, the disk.** The journal's median commit takes 15 to 26 ms then, against 1.3 afterwards, and a third of the cores are idle. An event waits for the sync that is under way and then for its own.
Nothing was tried this time. [Priorities](the-tail-of-an-event.md#what-did-not-help) and [pacing](pacing-by-the-journal.md) have lost already, and no machine here has a second disk for the journal.

**At the customer's density, no cores are spare.** The aim of 5 ms is for a machine that is half idle. With the lab, even native processes leave only a third of this one. One cluster was switched between ticks, with one window of 4 s each:

| 399 Go agents | µs an event | Of that: guests; I/O threads; anchors; journal | Idle cores | p50/p99, ms |
|---|---|---|---|---|
| No tick, in another run with heaps of 4 to 8 MB | 290 | 174; 41; 25; 12 | 18% | 17/37 |
| 4 ms | 272 | 156; 38; 24; 11 | 20% | 18/40 |
| 8 ms | 254 | 144; 34; 22; 10 | 25% | 16/29 |
| **12 ms** | 193 | 116; 25; 14; 9 | 40% | 14/23 |

So the longest tick is both the cheapest and the quickest here. With no tick an executor's I/O takes 1.1 cores and an anchor 1.0, mostly on one thread each. We infer that events queue there, since guests waited only 1 ms for a core and commits took 3.6.

**A long tick is one burst.** Its events wait 6 ms on average, and the median is 14. The rest is 133 programs passing the anchor, the I/O thread and the anchor again, one after another. On a busy machine the relay's ticks missed their 3 ms 79 times in 83.
Letting a quarter of the links tick every 3 ms should take about 4 ms off. It would make about 480 entries a second for 270, which is 5 µs, so it is a step for the pacer and not its last. It was not built.

**The relay's CPU is cache misses.** Its 55 µs are workers 22, the I/O thread 10, the anchor 9, the journal 11 and the rest 3. A worker wakes for 2.3 events and takes 50 µs, where a warm one would take 10.
Its profile is flat, and the top is each function that first touches some page. [Huge pages for code](code-in-huge-pages.md) take an eighth off that, but had no effect on this kernel, so the table lacks them. With them we would expect about 52.

**`tool-loop-dense` pays for its lower delay.** Its machine is half idle, so it has no tick. That costs 50 µs in I/O threads, 60 in the journal and 10 in anchors, and takes two thirds off the median.
Another 35 to 60 µs are in executors' background threads, which took 91, 88 and 65 against 31. At density they took 15 against 8 while first checkpoints were stored, and no more than before afterwards. In a profile of 45 such agents, over a third of those threads' time was the search for [references](references-to-text.md) in merges. A merge searches if any one of its blocks refers, and every program begins with references on trial.
Searching only when a good share of the blocks refer should remove that. It was not built.

## Each step by itself

One cluster with 133 relays and a tick of 12 ms was switched as it ran, on five cores. Most settings had one window of 3 s. Two windows of the same setting differed by 5 µs, so only the counts of entries are firm.
The commit *Keep the switches that an event's path was measured with* has the code and the scripts.

| Step | Measured | |
|---|---|---|
| [A tick that counts other processes](bugs/the-tick-stayed-short-on-a-full-machine.md) | 217 to 275 µs for 297 to 303, at density, from 15 to 36 s | Kept |
| The anchor reads at the tick | 9 µs for 16 with the relay, and 14 for 20 with Go, in the table's runs | Kept from before |
| [Code in huge pages](code-in-huge-pages.md) | 2 to 5 µs of a worker's 30 | Kept |
| Output stays gathered when an earlier status arrives late, or an acknowledgement comes with its cause | 265 and 279 entries a second for 288. With no tick, 470 for 500. | Kept |
| Urgent entries at least 4 ms apart | 228 entries for 272, and about 1 µs | Not kept: the beginning of an answer is promised not to wait |
| No helper threads in the anchor and the executor | The same CPU, and a median of 13.2 ms for 12.5 | Not kept |

Tokens that pass no program's task, and workers that wake one another, are [still not built](a-tick-that-follows-the-load.md#not-built). In a new profile the task, its mailbox and its state machine were again about a fifth of the I/O thread, or 2 to 3 µs with the long tick.

**Not explained:** with the same tick, Go's guests take 117 to 119 µs where they took 112 to 115. The marks of turns and the deletion of [answers in shared memory](answers-in-shared-memory.md) both came in between, and were not timed apart.
