# Holders on twelve executors

2027-01-08

## The question

Are the long stalls gone on real links and disks? [Twelve executors](twelve-executors.md) were the smallest cluster that showed stalls of 7 to 11 s. With [holders](holders.md), the
[rig on one machine](the-worst-stall.md) shows under half a second. But its files are in memory, its links have no delay, it has no TLS, and it carries a twentieth of the events. One machine has too few cores for more.

## The answer: yes

Two runs of [`benchmarks/fleet`](../benchmarks/fleet), on twelve eight-core executors in six racks, with mutual TLS and eight store nodes. They carried 1,200 harnesses and 238,000 events a second.
Holders' files were dropped from the page cache 15 s before each fault, and every loss was silent. No promise was broken, and no healthy executor was evicted.

**The load is smaller than before,** which was 1,596 harnesses of 50-150 MB. Here 96 had that size, and the rest 8-24 MB, since three copies of the old load do not fit on disks of 24 GB.
Traffic goes through tunnels that use the machines' own cores, round trips take 2 ms or more, and hosts took up to half of some machines' time. **Each cell happened once.**

| Worst stall, s | Victims | 0.3.0's design | `344cd7b9` | With [quicker reseeding](reseeding.md) |
|---|---|---|---|---|
| An executor | 100 | 0.9, 3.1, 7.4 | 0.67 | 0.47 |
| A rack | 200 | 1.5, 8.1, 10.9 | 0.59 | 0.62 |
| The store is stopped, a rack is lost, and 5 s later a third executor | 300 | | **1.29** | 0.92 |
| Bystanders in the first 10 s of those three | | | 0.26, 0.36, 0.89 | 0.35, 0.37, 0.71 |
| Bystanders later in the third | | | 0.72 | **1.04** |
| 100 and then 200 programs are moved | | 1.7 to 5.0 | 0.89, 0.65 | 0.45, 0.63 |
| Calm stretches | | 0.47 to 0.95 | 0.29, 0.60 | None was long enough |

| Until every program has both standbys, s | `344cd7b9` | After |
|---|---|---|
| From the start | 137 | 41 |
| An executor | 21 | 11 |
| A rack | 97 | 31 |
| A rack and a third | **341 programs still waited after 88 s** | **100 after 115 s** |

The second run's faults came 40 to 135 s earlier, so its chains were somewhat shorter, and it had other hosts.

The median victim was live after 0.35 to 0.49 s. Detection took 0.25 to 0.28 s, and the seal and the commit 0.06 to 0.16. No victim spent over 83 ms fetching, where that used to be seconds.

## What they showed

| Finding | Change |
|---|---|
| Seeding was bound by round trips, and then by merges on busy executors | [Reseeding](reseeding.md) |
| The twelve slowest victims of the 1.29 s all went to one executor, which lost a fifth of its time to its host but kept up | An executor that has lost a tenth for 2.5 s inherits only if the other standby is worse. |
| A moved program was restored from the store, with 3 s of reading and replay. Its fetch took 112 ms, so we think that its lender had just missed its head start of 100 | The head start is 300 ms. |

## What is left

- **Disks.** An executor had 13 GB of chains for 100 programs of 23 MB on average, and 17 GB after three were lost. A chain that reaches back two checkpoints outweighs its heap. *Extrapolated,* 133 programs of 100 MB need 35 to 70 GB.
- With three of twelve lost, some survivors are 90% busy. The worst stalls and the slow seeding are there.
- Stalls in calm times still miss the aim of 0.3 s. Both of the worst were on the executor whose host took its time.
