# Measuring the worst stall

2027-01-08

## The rig

One machine hid the long stalls of separate machines, since its store is almost infinitely fast. `benchmarks/stall.py` gives each node a network namespace and a capped link, as an independent review first did.

| Case | How it is made |
|---|---|
| All three holders, just before a checkpoint | It waits until all but a few programs have stored a new checkpoint. Those few are next, whatever the interval is. |
| Requests to the store | Counted by a relay in front of a real S3 server, so that any build can be measured, and none reports on itself. |
| A slow executor | A cgroup's quota, in periods of 100 ms. |
| A zone | Nine executors and three of every other role. The leader goes too. Which metadata node goes is fixed, so it may or may not be theirs. |

It adds no latency, throttles no disk, and has no TLS. With the store stopped, `status` takes 2 s, so the times for standbys are that coarse.

## Where the time went

One run each, of release builds. Times are in ms from the last heartbeat.

| A rack is lost | Machine | Detected | The seal took | Reading the log | Worst stall |
|---|---|---|---|---|---|
| 67907d9 | ten cores of a busy one | 290 | 94, 111 | 72-193 | 0.50 s |
| With holders, and [a seal in one write](a-seal-in-one-write.md) | another, quiet one | 250-299 | 90-150 | 150-260 | 0.64 s |

The ranges of the second row are over all kinds of loss. **We guessed that the seal's writes were its time, and this does not show it.** The rig's files are in memory, so a write costs no sync.
A later loss in the same cluster was sealed in 30 ms, so the first seal probably waits for cold JVMs, or for bookies and cores that the heirs' reads keep busy.

## With forwarded chunks

It was the reads. With [chunks forwarded](forwarding-chunks.md), the seal took 25 to 60 ms. Worst stalls in seconds, on the quiet machine, one run each.
The later build also has other changes to seeding, and [the verdict on slow executors](slow-executors.md).

| Case | Before | After | Aim |
|---|---|---|---|
| `one` | 0.56 | 0.43 | 0.5 |
| `rack`; with five journal copies | 0.64 | 0.49; 0.45 | 0.5 |
| `pair`; with the store stopped | 4.20; 0.74 | 0.45; 0.42 | 0.6 |
| `second:2` | 3.85 | **2.16** | 0.6 |
| `slow`; `slow:12` | | 0.60; **1.47** | 1 |
| `zone` | 2.00 | 1.61 | 2 |
| `holders` | **6.36** | not run | 5 |

In `second:2`, one heir had no chain. A standby could then say that it was ready before it had been seeded, which has been fixed since; that probably explains the 4.20 too.

## With paging, and quicker reseeding

On the quiet machine, three copies of the rig side by side. The two builds ran 85 minutes apart and did not take turns. The later one has [quicker reseeding](reseeding.md), and others' work on events and captures. Cells have every run, in seconds.

| Case | `344cd7b9` | Later | Aim |
|---|---|---|---|
| `anchor`; later with the store stopped | 0.39, 0.41, 0.38 | 0.39 | 0.5 |
| `rack+store`; `pair+store` | | 0.38; 0.41 | 0.5; 0.6 |
| `second:2`; later with the store stopped | 0.46, 0.38 | 0.40, 0.38, 0.35 | 0.6 |
| &emsp;until each has a standby | **18, 11** | **11, 11, 11** | 10 |
| &emsp;until each has both | **61, 58** | 29, 27, 27 | 30 |
| `holders` | **6.11** | **8.19**, 3.86, 2.49 | 5 |
| &emsp;until each has a standby; both | **19; 37** | **17-19; 36-39** | 10; 30 |

**The 8.19 s is a pile-up.** At least five programs with no holder left went to one executor, and shared its link for their heaps and minutes of two logs. None had begun on suspicion. An heir with no copy is
chosen by its number of programs, which counts such a restore like any other. It should go to whoever has the fewest of those under way. [It now does.](three-misses-of-failover.md) These runs cannot tell whether it helps that seeding waits for such a restore.

These ran once each on a busy machine, with the first half of the changes to reseeding:

| Case | Worst stall | A standby; both |
|---|---|---|
| `one+store` | 0.49 | 5; 11 |
| `slow` | 0.57 | |
| `pair` after ten calm minutes, with 24 programs | 0.42 | 4; 10 |
| `second:5` beside 3,000 sleepers | 0.60 for a victim, and **0.70** for a bystander 20 s later | **13; 37** |
| `second:2`, with four heaps of 1 GB and links of 2 Gbit/s, after 40 calm seconds | 0.36 | 8; 19 |

On `344cd7b9`, the last case took **6.8 s** when the fault came as soon as `status` was green. By the logs, a standby still lacked the new heap, and replayed the building of it. One that falls behind counted as
ready for ten seconds more. Now it stops at once, if what is on its way is over 64 MB and half of what it has. That has a unit test, and the case was not run again.

**Requests.** In 5.2 minutes, 24 busy programs made 103 requests to an S3 server, which is 0.83 a minute each. Listing, deleting and custody made 77 more, so 1.44 in all.
That is one run of a development build, and too short for a pass of the scrub. A sleeper's turn should cost a write and a read, and was not counted.

## Against 0.3.0, in turns

`a806958` and `9bbbfb91` took turns on a quiet 32-core EPYC. Four copies of the rig ran side by side, on eight cores each, which were about 70% busy. Cells have every run, in seconds.
Runs of one case sometimes shared a turn, and all three of `holders` did.

| Case | `a806958` | `9bbbfb91` | Aim | Until each has a standby (10) | Both (30) |
|---|---|---|---|---|---|
| `rack` | 0.68, 0.63, 0.54 | 0.49, 0.41, 0.49 | 0.5 | 2, 2, 2 | 22, 23, 22 |
| `pair` | 2.81, 3.27, 2.62 | 0.59, 0.50, 0.60 | 0.6 | 8, 7, 9 | 25, 25, 26 |
| `second:5` | 3.36, 4.62, 4.14 | 0.48, **0.75**, 0.57 | 0.6 | **16, 15, 19** | **36, 34, 39** |
| `holders` | 3.47, 2.81, 1.82 | **5.38**, 0.76, 2.73 | 5 | **14, 13, 13** | **47, 48, 45** |

The last two columns are of the later build, and count from the first loss. 0.3.0's one standby took 15 to 27 s.
Its worst run of `holders` is the better one, probably because its checkpoints are younger. With [restores spread over the heirs](three-misses-of-failover.md), ours fell from 8.19 s to 5.38, but three runs that differ so much prove little.
Both standbys now take 45 to 48 s there, where they took 36 to 39. [Seeding with idle cores](losing-a-full-rack.md) is the likely cause, though each rig also had fewer cores than before.

## What is left

- 0.3.0's stall of 1.8 s, which came after all victims were live and with cold disks, is still not traced. Nothing as long came in six faults with cold disks [on twelve machines](holders-on-twelve-executors.md).
- Once, on a busy machine, an executor was evicted for silence as 128 programs built their heaps. Not traced.
- Detection takes 250 to 300 ms, since silence is counted in ticks of 50. That is most of the way to the floor of 0.28 s.
- `slow:12` was not traced. Pauses of over 100 ms count for only that much, which would slow the verdict.
- In `zone`, the verdict came after 0.9 s, and reading the last entries took 350 ms, with a journal node and a metadata node silent.
- Once, on a debug build and a very busy machine, an executor was evicted for not reaching the journal, 13 s after 128 programs had started. [A likely cause](three-misses-of-failover.md#a-busy-executor-was-evicted-as-cut-off) has been removed.
