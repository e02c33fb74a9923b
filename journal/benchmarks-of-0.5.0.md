# 0.5.0 against b7b7bdf6 and v0.1.0

2027-01-10. This has the method and the details of [the manual's table](../docs/benchmarks.md), and the figures that left it because they are of earlier builds.

## Against v0.1.0

`84a1cbce` and the commit *Try ticks in cohorts, fewer uploads at once and earlier helpers, behind switches*, with its switches off, took turns on a quiet 32-core EPYC VM with one disk. So this is from before [ticks in halves](ticks-in-halves.md) and [shares of idle cores](steps-that-were-left.md).
Each build's own lab played `crash-at-peak` on replicated stores, cut down to 52 s and heaps of 10 to 30 MB. An executor was killed at 32 s and another paused at 43. `benchmarks/cost/turns.sh` in that commit does it. Every run passed, at 47,000 events a second.

| | v0.1.0 | 0.5.0 |
|---|---|---|
| Victims' worst stall, ms: the kill | 665, 742, 727 | 344, 479, 297 |
| The pause | 1,196, 1,116, 1,151 | 432, 395, 451 |
| Bystanders' worst stall: the kill | 100, 90, 106 | 341, 259, 185 |
| The pause | 317, 110, 118 | 242, 168, 243 |
| µs an event | 401, 395, 400 | 357, 340, 340 |
| Added delay outside faults: p50, ms | 5.1, 5.6, 5.7 | 13.1, 28.5, 14.4 |
| p99 | 13, 14, 16 | 79, 105, 86 |
| Executors' and workers' summed RSS at its peak, GB | 14.4, 14.4, 14.3 | 32.6, 32.8, 32.5 |

**Victims' stalls are halved, and bystanders' stalls and the delay are worse.** Most of so short a run lies in the time in which every program's first heap is written. v0.1.0 synced one copy of it, in an S3 server, and 0.5.0 has three holders and two store nodes write it, all on the journal's disk.
[At density](steps-that-were-left.md#the-journals-syncs-behind-checkpoints-not-kept) that makes a commit take 20 ms, and we infer the same here. v0.1.0 also has no tick. The sum of RSS counts shared code once for each worker, and v0.1.0 had no workers.

## Figures of 0.4.0, which were not measured again

Stalls on one machine are in [the worst stall](the-worst-stall.md#against-030-in-turns).

![Worst stalls of 0.3.0 and 0.4.0, in three runs of each of four faults](stalls.svg)

| On one 32-core VM | | Command |
|---|---|---|
| [Turns that resume](unbroken-turns.md#a-release-build-on-a-quiet-machine), through 970 kills | 214,511, none broken | `driftwood-lab chaos workloads/unbroken-turns.json --kills --gap-ms 500` |
| Their pause when an anchor is killed, or silent | 0.47, 0.50 s; 5.0, 5.3 s | `driftwood-lab run workloads/anchor-loss.json` |
| [A request that creates its program](names-and-tickets.md#measured), at p99 | 20–21 ms, against 7–8 for a later one | `benchmarks/first_requests.py . --names 200 --rate 20` |
| [100,000 alarms in a minute](alarms.md#measured) | At most 17 ms late, or 131 with kills and an upgrade | `benchmarks/alarms.py . --faults` |
| [Half the executors replaced](spot-machines.md#measured) | 13 s, with a worst stall of 0.59 s | `benchmarks/spot.py . --programs 120 --heap-mb 20-60` |
| [2 GiB in 100,000 files](workspace.md#what-was-measured): write, read | 2.4–2.6 s and 0.7–0.9 s, against 3.0 and 1.4 natively. The first read after a failover takes **9–11 s** | `benchmarks/workspace.py` |

### Many programs

A whole cluster on a 32-core EPYC VM, with small programs of which most sleep. ([Method](control-plane-at-full-size.md))

```sh
cd benchmarks; sudo python3 -m sleepers .. --programs 1000000 --rest store --store files --grow --large 6 --calm 7
```

| | | Aim |
|---|---|---|
| The leader and a rack are lost: 1,000,000 programs, 60 executors | 0.76, 0.68, 0.74 s | 2 s |
| The same with 100,000 programs and 300 executors | 1.39, 1.20, 1.25 s | 2 s |
| A zone is lost among 100,000 programs, at p99 | **2.8, 3.1, 2.9 s** | 2 s |
| Starts a second, with 60 executors | **1,160 to 1,670** | 2,000 |
| Wakes a second: on executors; from the store | **1,737; 786, 861** | 2,000 |
| Waking 100 MB, at p99: on an executor; from the store | 15 ms; 73 ms | 50; 500 |
| `status`, and a page of `ps`, at 1,000,000 | 16 ms; 32 ms, or **108** with URLs | 100 |
