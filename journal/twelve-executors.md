# Twelve executors: the worst stall is a standby that has fallen behind

*[Holders](holders.md) have overturned the design that was measured here, and were [run on as many machines](holders-on-twelve-executors.md).*

2027-01-01

Two runs of [`benchmarks/fleet`](../benchmarks/fleet), with twelve eight-core executors in six racks. They carried 1,596 harnesses of 50–150 MB and
315,000 events a second, with mutual TLS and 22 store nodes. Cached files were dropped from the page cache before each fault, though before the second run's
power cut of one executor only on the victim. Most executors were 70–85% busy on average. One lost a third of its CPU time to its host throughout, and others did in spells.
No promise was broken. **Each row happened once.**

| Run | Lost | Victims | Median, until live | Victims' worst stall | Bystanders', within two minutes |
|---|---|---|---|---|---|
| 1 | An executor's power | 147 | 0.51 s | 0.92 s | 0.74 s |
| 1 | A rack's network | 294 | 0.62–0.67 s | **8.1 s** | 1.3 s |
| 2 | A rack's network | 286 | 0.61–0.64 s | 1.5 s | 2.2 s |
| 2 | An executor's power | 135 | 0.42 s | **7.4 s** | 0.73 s |
| 2 | A rack's power | 284 | 0.57–0.60 s | **10.9 s** | **6.8 s** |
| 2, with the last change below | An executor's network | 144 | 0.55 s | **3.1 s** | 1.1 s |

The aims are 1 s for an executor, 2 s for a rack and 0.5 s for its bystanders. v0.2.0 took 14 s for an executor, and 3 to 19 for a rack.

The aftermath that v0.2.0 had is mostly gone, and the median victim waits about half a second. In every bad row, all but a fraction of a second of the longest
wait was spent fetching layers that the standby did not have. In the fourth row that was 13 programs of 135, and 12 of them had the same standby.

## Why standbys lacked layers

| Cause | How we knew | Change |
|---|---|---|
| A new heap went to the store, and from there to the standby. | Failovers in a program's first minute fetched whole heaps. | A heap of up to 128 MB goes to the standby as a draft. |
| Each download [waited its turn for the disk](sharing-a-disk.md) behind every small layer, a megabyte at a time. | In run 1, a returning executor got 10 MB a second. | One thread writes files back. Downloads wait only while it is 512 MB behind. |
| A standby on a slow host could not keep up, and said nothing. | In run 2, `status` listed 11 programs as waiting, and more than that fetched for seconds. | A standby reports a checkpoint that it has lacked for 2 s. If more than two of its programs wait, others race it for them. |

The first two were made between the runs. The last was put into run 2 as it went, on the controllers and the two slowest executors only. Those then stood by for
49 and 62 programs where the others had 129 to 178, and the next failover's slowest program was on an executor that still said nothing. So it is **not shown** that this removes the long stalls.

Our first version of it switched at once to the standby with the shortest backlog. An independent review saw that this drops a standby that lacks one
layer for one that has none, and that after an election every standby looks late. It ran for five minutes, and is not in the history.

**A wrong guess:** that disks were the limit. They were 2–9% busy. Each executor takes in 100–280 MB a second in calm times, most of it, we think, layers: read back
after writing, read to be merged, and downloaded as a standby. After an election, standbys took four minutes to confirm their layers, which suggests that their four downloads at a time are nearly always in use.

## What else was missed

| | Aim | Measured |
|---|---|---|
| Worst stall in calm stretches, of 18 s to 5 minutes | 0.3 s | 0.47–0.95 s |
| Until every program has a standby again | 5 minutes | After an executor 54 s, 117 s and over 6 minutes; after a rack, over 6 and 12 minutes. The long ones include our own moves and restarts. |
| Worst stall while 250–325 programs are moved to even the load | | 1.7–5.0 s |
| SIGTERM to the two slowest executors at once | no eviction | Both still had programs after their 60 s. Those failed over, with a stall of 6.3 s. |

In run 1, hosts that lost a tenth of their time were nearly emptied though they kept up. Stolen time now counts [only while an executor lags](shedding-load.md).
Disks nearly filled, so a chain is now merged at one and a half times its base instead of twice, which writes each change up to three times instead of twice.

## What to try next

- **Never wait for the store when the standby can do without.** It has the previous checkpoint, and was sent every draft since. It could keep those drafts until it has their checkpoint, and restore from them.
- **Let the standby merge its own chain,** as it already assembles each new layer. A new base is most of what it downloads.
- Feed downloads continuously, smallest first. Today a batch must end before the next begins.
- Send a program whose standby is late to several executors, so that one slow link does not carry every download.
