# Losing a full rack again

2027-01-10

## The question

[The last time](losing-a-full-rack.md), the median victim of a rack of 2,700 waited 0.96 s and the worst 2.1 s, or 3 to 10 s if the leader went too. Since then a failover is [one record](a-racks-commit.md), heirs are even,
and a new standby gets [the newest parts first](newest-parts-first.md). Is the median now 0.5 s, and the worst 1 s, or 1.5 s with the leader? Does a second loss 5 s later cost at most 1 s?
Does every program have two standbys that can take over within 10 s? And where does the time go?

One machine cannot tell. The programs need 120 cores and 350 GB, and the seal, the commit and 60 heirs' disks and links all work at once.

## The answer: no. The median is 0.86 s, and the worst is set by the hosts

The cluster had 135 virtual machines and 842 cores: a rack of 20 eight-core executors, 60 such survivors in three racks, 8 journal nodes, 32 store nodes, 8 anchors with labs, and three each of metadata nodes and controllers.
The rig was [`benchmarks/fleet`](../benchmarks/fleet), with mutual TLS. The rack was cut off silently, and its programs were killed 8 s later. One survivor was cut off about 5 s after the rack. Survivors' files were dropped from the page cache just before.
The build was "Load a replay's newest pages on a second core", with [a tail of 100 ms](rarer-drafts.md#a-tail-of-100-ms-and-pages-on-a-second-core) and [the fixes of moves and bases](bugs/three-gaps-of-standbys-with-no-base.md). **Each column happened once.**

| Stalls, s | 1: unsettled | 2: with the leader | 3: the rack alone | Last time | Aim |
|---|---|---|---|---|---|
| Streaming victims in Go, of 50-150 MB | 2,560 | 2,560 | 2,525 | | |
| In Python and TypeScript, on the SDKs | 140 of 50-150 MB | 140, a tenth of 50-60 MB | 140, with no users | None | |
| Events a second | 542,000 | 506,000 | 496,000 | | |
| Median victim | 1.47 | 1.61 | **0.86** | 0.96 | 0.5 |
| 90th and 99th percentiles | 1.9; 3.7 | 2.2; 3.5 | 1.04; 1.65 | | |
| Worst victim | **10.4** | **7.2** | **3.0** | 2.1; with the leader 3.0 to 10.4 | 1; 1.5 |
| The same, without heirs whose hosts took 30% or more of their time | 6.5 | 3.3 | 1.9 | | |
| Second loss: median; worst | 0.59; **5.6** | 0.45; **1.4** | 0.50; **1.04** | 2.3 to 3.5 | 1 |
| Worst in the 30 s before | 1.9 | 1.6 | 1.6 | | |
| Two usable standbys: half; 90%; all but three programs | 11; 22; **55** | 7; 15; **60** | 5; 12; **42** | Minutes | 10 |
| Two whole standbys: half | 64 | 55 | 40 | | |

No lab that ran found a broken promise, and each verified every heap. In run 1, one victim of both losses waited 10.2 s in all.

**What was smaller than the question.** Programs were two to five minutes old, and streamed at a quarter of their pace until 45 to 80 s before the fault. Survivors had hardly any programs of their own, and rebalancing was off.
Eight times in 29, a lab gave up as it began, because a first connection got a 503 from an executor that was building heaps. Those labs were started again, but for the bystanders' in run 2 and the agents' in run 3. The agents' heaps were cut down after run 1, as they took minutes to build.
Traffic goes through tunnels that use the machines' own cores, and carried at most about 100 MB/s for a machine.

## Where the time went

Seconds from the last heartbeat, by which half, 90% and the last were done. Figures of machines are means over that phase.

| Run 3 | Half | 90% | Last | Meanwhile | The least that it could take |
|---|---|---|---|---|---|
| Verdict, of 20 executors | 0.25 | 0.26 | 0.27 | Heirs begin to restore at 0.1 | 0.25, which is the setting |
| Seal | 0.54 | 0.62 | 0.63 | Heirs are 64% busy, half of it in the kernel, and read 360 MB/s each. Journal nodes are 47% busy. Metadata nodes are 37% busy, and send nine times their usual packets | 0.31. One seal took 0.06 to 0.09 in the second losses |
| Commit | 0.64 | 0.72 | 0.73 | Heirs have finished what they can, and are 29% busy. Controllers are a third busy | 0.34 |
| Live, of 2,665 programs | 0.76 | 0.93 | 2.5 | Heirs are 57% busy, and read whole heaps into the page cache at 1.3 GB/s each | 0.38. An heir's 45 restores take about 1.8 core-seconds, which fit before the commit |
| The user has the next event | 0.86 | 1.04 | 3.0 | Anchors send what has piled up, at twice their usual rate | 0.4 |
| Two usable standbys | 5 | 12 | 42 | Heirs send and receive 70 to 100 MB/s each, which is all that their tunnels carry. From 8 s on, a third or more of that is their first checkpoints | Under 2 s on links of 10 Gbit/s, for about 0.8 GB each |

| With the leader, run 2 | Half | 90% | Last | Meanwhile |
|---|---|---|---|---|
| Election, and verdict | 0.54 | 0.59 | 0.59 | Everything is idle |
| Seal | 0.81 | 0.86 | 0.87 | Journal nodes are 5 to 20% busy, and heirs 20% |
| Commit | 0.85 | 0.97 | 0.97 | |
| Live | 1.43 | 1.95 | 5.4 | The median victim waits 0.32 s for the journal, whose nodes send almost nothing until 1.0. The least would be about 0.8 |

**Why the last were last.** In runs 2 and 3, the slowest seven to ten victims were all on one heir, whose host took 45% and 69% of its time. Heirs that lost under 15% had their last victim live by 1.1 s in run 3, among the thirteen that we listed.
Such hosts probably also explain the last tenth of the standbys. That was not traced.

## What the runs showed

| Finding | What was done |
|---|---|
| **In run 1, 14 victims had no standby that could take over,** two minutes after their start. Owners sent first heaps in the order of asking, so other programs had two. Those 14 replayed from the journal, and a few heirs drew 55 MB/s each. Journal nodes sent ten times as much as in run 3, and the median victim waited 0.68 s for its own few entries, against 0.10 | The commit "Send a program's first heap to one standby before any program's second" orders first heaps and newest parts as bases are ordered. **It was taken back,** only because the simulation had not been run on it. Do that, and restore it |
| In run 1 the survivors were cordoned while programs started, to fill the rack. The search for a standby then never meets a dozen flawless executors, so each log had 59 heirs | The later runs used `--cost`. A log still had 38 to 40 heirs, where twelve were meant. That makes 800 pairs of an heir and a log, each of which asks the metadata nodes |
| **A new leader's head start does little.** It knows no position that is durable, so heirs load a draft and replay nothing: 69 ms were done ahead, against 174. Their first look at the log then comes after the commit | Nothing yet. An heir could replay all the chunks that it was forwarded, which are durable. It would have to discard a replica that has gone past the sealed end. We estimate a gain of 0.25 s |
| **Twenty seals take 0.27 to 0.29 s, where one takes 0.07,** even in run 2, in which the journal was idle | Nothing yet. It is the largest part that is ours. Each seal makes five writes to the metadata, by reading, and they share one session. Time each of its round trips next |
| The commit is no longer the trouble: 0.04 to 0.10 s, where it took 0.2 to 0.4. Heirs got 31 to 56 victims, also from a new leader, where they got 21 to 86 | |
| With equal `--cost`, the executor with a few more MiB is the cheapest, and got 97 of 180 starts | Nothing |
