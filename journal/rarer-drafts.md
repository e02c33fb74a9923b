# Drafts as rare as their heir can afford

2027-01-10. It goes with [changed words](changed-words.md) and [references](references-to-text.md).

**The problem.** Most of a real agent's draft is pages that the next holds again, so rarer drafts save bytes and CPU. But an heir replays all that follows the last draft, for every program that it inherits at once. No saving counts if the worst stall gets worse.

**The design.** Once a second an owner tells each standby its rack, how many busy programs that standby would take over, and the cores that they use. The standby answers with one number, how far apart their drafts may be:

    2 × (idle cores × 150 ms − 30 ms for each of the rack's programs) ÷ the cores that those use

A draft is due when the old limit has been reached (30 ms of running, or 2 s), and also the new one (that age, 250 ms of running, or 7 s). So drafts are never more frequent than before, and an heir with no room, no measure or no connection gets the old pace.

The 150 ms are those between the suspicion of a silent executor and the verdict, in which heirs already prepare. The 7 s leave a draft one second to arrive before the standby drops the chunks that it was forwarded.

| Other designs | Why not |
|---|---|
| The answer comes with each draft's acknowledgement | It would be up to 7 s old, just when a first failover has made the heir busy. |
| An equal time of running for each program | Programs that hardly run would waste their shares, unless each one's rate were sent. One age for all needs two numbers for a connection. |
| The controller decides | It would have to tell every executor whenever any heir's load changed. |
| The second standby still gets four drafts merged | Its drafts would be older than the forwarded chunks, and a merge now has to find references again. That code is gone. |

## Figures

In the cluster of [changed words](changed-words.md#figures), with words in both rows:

| For an event | Sent to standbys, KB | Written by holders, KB | Captures, µs |
|---|---|---|---|
| The old pace | 9.9 | 5.9 | 119 |
| Rarer drafts | 5.6 | 4.1 | 61 |

## The first formula made stalls worse

It was the idle cores × 150 ms ÷ the cores used, and took the load's supply less its demand for the idle cores. Twelve SDK agents ran on three executors that shared four cores, beside the old build, through six faults.

| Victims' worst stall, ms | Three kills | Three pauses |
|---|---|---|
| Before | 221, 432, 383 | 345, 341, 387 |
| The first formula | 279, 356, 473 | 434, 456, 514 |

It had two faults. The supply counts a core that another process uses, as long as no guest waits for it, so the kernel's idle time now bounds the figure too. And loading the victims had already taken the whole 150 ms, so that is now charged.

With 45 victims for one heir, the first formula fell to the old pace by itself. Ninety agents at 30 events a second ran on two executors that shared seven cores, and one was killed. The worst stall was 741 ms before and 773 ms after, in one run each, and loading took 550 ms of both.

## The present formula makes kills worse, and pauses better

The old build is b7b7bdf6, and the new one is "Document placement near the limit, and the overload benchmark's figures". So this compares all that changed between them, including [lazy loading](lazy-initial-memory.md), and not the formula alone.
They ran alternately, three times each, on a quiet machine of 32 cores. The new lab drove both, with the same modules, which the old build had made. All its checks passed.

The workload was `sdk-agents.json` with twelve agents, no cold state, three executors in three racks and one anchor, on eight cores. From 35 s on, an executor was killed or paused for 3 s, in turn, every 12 s. Each fault had four to nine victims.
[The heir's benchmark](lazy-initial-memory.md#with-rarer-drafts-against-b7b7bdf6) and `benchmarks.cost` ran at the same time, on other cores and the same disk.

| Victims' worst stall, ms | Three kills | Three pauses | The virtual machine's wait for cores, s |
|---|---|---|---|
| Old, run 1 | 122, 173, 163 | 328, 387, 345 | 6 |
| Old, run 2 | 137, 352, 194 | 383, 346, 335 | 282 |
| Old, run 3 | 97, 179, 173 | 402, 346, 322 | 65 |
| New, run 1 | 229, 361, 235 | 270, 322, 330 | 58 |
| New, run 2 | 175, 316, 230 | 322, 300, 435 | 87 |
| New, run 3 | 144, 211, 215 | 304, 296, 298 | 8 |
| **Median, old and new** | **173 and 229** | **346 and 304** | |
| Worst, old and new | 352 and 361 | 402 and 435 | |

**A kill costs about 55 ms more,** and eight of the nine were worse than the same kill in the old build's run. For the last victim of a kill, the median load fell from 107 to 43 ms, but the median replay rose from 38 to 162 ms.
That replay includes the pages that are now loaded lazily, and these runs cannot tell them from the longer tail. A pause hides the replay in the wait for the verdict, and a kill is noticed at once and does not.
So the rule that no stall may get worse is not met for kills. The next thing to try is a lower `REPLAY_BUDGET`, or less than the 250 ms in `incarnation/limits.rs`.

**The present formula's bytes and CPU have not been measured,** so the other figures in this entry are of the first. `python3 -m benchmarks.cost workloads/sdk-agents.json 35 95` had ten cores, and was cut off after 152 s in all six runs, before it had printed anything. It needs about a minute to start.

## Text that nothing repeats

Sixty `tool-loop-dense` harnesses of 5 to 25 MB ran on embedded stores, from 45 to 107 s. Both builds ran side by side on four quiet cores each, once.

| For an event | Sent to standbys, KB | Written by holders, KB | Captures, µs | Executors' general and background threads, µs |
|---|---|---|---|---|
| Before | 10.3 | 12.0 | 67 | 97 |
| Words, references and rarer drafts | 10.1 | 11.3 | 57 | 83 |

That is 15% less CPU, where the aim was a third. The prototype had a tenth more from two changes that were not built here, because each moves work into a failover and there was no measurement of that:

- **Reused buffers on standbys.** A draft in a file in memory is handed to a worker as it is. One in a reused buffer would have to be copied first, and a program may have 8 MB of them.
- **Direct writes.** They leave holders' files out of the page cache, so an heir would read its victims' pages from the disk. `write_back.rs` therefore stays.

## A tail of 100 ms, and pages on a second core

A kill is noticed at once, so nothing hides its replay. Two things were changed, and the commit "Load a replay's newest pages on a second core" has a switch for each.

- While a restore replays, another thread loads the 24 MB of pages that were written last, unless restores already have every core. It runs at a guest's priority, below the replay's.
- A draft is due after 100 ms of running at most, and not 250. A lower `REPLAY_BUDGET` was not tried: it binds only where an heir has many victims, and those had the old pace already.

The rig was that of the last section, with nine kills 9 s apart and no pauses, on eight quiet cores. Each row is one run, and cells are medians for the victim that came back last.

| ms | Load | Replay | Victims' worst stall: median of nine; worst |
|---|---|---|---|
| b7b7bdf6 | 77 | 13 | 138; 172 |
| 250 ms, with the second core | 49 | 102 | 172; 222 |
| **100 ms, with the second core** | 48 | 86 | **144; 193** |

So a kill costs about what it did: five of the nine were worse than the same kill of the old build, and four better. The second core was not timed alone. With 250 ms and without it, the earlier runs were 32% worse than the old build, and this one is 25%.
A profile of the first 150 ms of 30 workers had no peak. Of 32 ms each, 11 were the guest, 7 the kernel's page faults, and 2 each decompression, installing pages and making holes.

**The price is in bytes, and their aims are missed.** These are `benchmarks.cost` on replicated stores, once each. The first two rows had other windows and counts, so they show only the direction.

| For an event | Sent to standbys, KB | Written by holders, KB | CPU, µs |
|---|---|---|---|
| `sdk-agents`, before words and rarer drafts | 14.6 | 6.8 | Captures 160 |
| With a tail of 250 ms | 5.3 | 5.1 | |
| **With 100 ms:** 21 agents on seven cores, from 50 to 200 s | **7.1** | **3.4** | Captures **100** |
| The aims | 3 | 1.7 | 55 |
| `tool-loop-dense`: 60 harnesses of 5 to 25 MB on five cores, from 60 to 240 s | 10.6 | 13.1 | **168,** where it was 209 and the aim is 140: captures 49, general threads 74, background 31, store 14 |

These agents' guests take 1,260 µs for an event, so 100 ms is a draft every 80 events. For 3 KB they would need one every several hundred, and a kill would then stall for 0.4 s or more.
No pace meets both aims. What could is a second standby that gets merged drafts, as it once did, or references between layers. Reused buffers are still not built: they were worth a tenth of the state's CPU, and would leave 150 µs.

**Where heirs share a machine, a rack's loss is still worse.** In `benchmarks/stall.py --cases rack`, eight executors share eight cores, and two are lost. The worst stall was 0.49 s with b7b7bdf6, and 0.70 s in the run after it with this build. An earlier run had 0.56.
The slowest victims replayed for 150 to 310 ms, against 11 to 71. By reading, each of six heirs counts the same idle cores as its own, and so allows rare drafts and starts a second thread. A lower budget would not bind, since the cap already does.
So the rule that no stall may get worse is not met on that rig. Heirs with cores of their own and a rack's 45 victims get the old pace by the formula.
Executors have since been given [shares of the idle cores](steps-that-were-left.md#executors-that-share-a-machine-kept).
