# Benchmarks up to 0.3.0

Only the first section is of 0.3.0's code. The latest figures on separate machines are in [the journal](twelve-executors.md), and are from before its fixes.
The other sections are older still. They name their commits, though some of those have since been squashed into later ones.

## What the fixes of 0.3.0 cost

`2311dc8`, the commit before the fixes, and `a53e680` took turns, three times each, on a 32-core EPYC VM that ran nothing else. A few small fixes came later. Stores were replicated,
and nothing was tuned. Each cell has every run, in order.

| | `crash-at-peak`, before | After | `tool-loop`, before | After |
|---|---|---|---|---|
| Worst stall of the run, ms | failed, 1,594, 1,338 | **4,922**, 1,344, 1,878 | 741, 788, 1,136 | 594, 804, 1,000 |
| Victims' stall when an executor is killed, ms | –, 1,594, 1,338 | 660, 526, 886 | 451, 247, 143 | 215, 398, 261 |
| Added delay, median, ms | –, 40, 35 | 29, 47, 45 | 19, 20, 19 | 23, 22, 24 |
| The same, 99th percentile | –, 213, 187 | 242, 455, 586 | 131, 134, 162 | 120, 191, 142 |
| CPU for an event, µs | –, 274, 260 | 345, 320, 316 | 1,179, 1,073, 1,031 | 1,376, 1,346, 1,431 |
| &emsp;of which executors | –, 225, 212 | 258, 247, 240 | 834, 756, 732 | 883, 874, 935 |
| &emsp;and store nodes | –, 11, 11 | 38, 27, 30 | 134, 126, 114 | 248, 231, 251 |

```sh
benchmarks/compare.py 1 'peak: workloads/crash-at-peak.json --replicated' 'tool: workloads/tool-loop.json --replicated'    # in each checkout, in turn
```

- **The fixes cost 20 to 28% more CPU.** The likely causes are that guests [count their steps](bugs/diverged-replay-loops-for-ever.md), and that `up --replicated` now gives the stores TLS. They were not measured apart.
- **At the peak, the 99th percentile of delay has about doubled,** and new heaps are stored more slowly. Before, all had their first checkpoints after 141 and 145 s. After, some had none when the 150 s were over.
- The stall of 4.9 s was longer than any that its run counted for a fault. Its cause is not known.
- The run that failed found the VM's disk full, and its users stalled.
- An earlier comparison, with `8832705`, ran on a host that withheld up to 17% of the VM's time. There the victims of `crash-at-peak` stalled for up to 12.8, 9.1 and 1.8 s before, and 11.8, 12.9 and 2.1 s after.

Later fixes were measured in the same way, on `crash-at-peak` only:

| | `fc73ed3` | `698a91b` |
|---|---|---|
| Worst stall of the run, ms | 567, 1,352, 452 | **5,745**, 741, 832 |
| Victims' stall when an executor is killed, ms | 529, 631, 368 | 792, 741, 832 |
| Added delay, median, ms | 39, 49, 33 | 26, 43, 34 |
| The same, 99th percentile | 161, 181, 165 | 158, 225, 145 |
| CPU for an event, µs | 382, 313, 324 | 321, 310, 306 |

CPU and delay show no cost. The victims of a kill stalled longer in all three runs, though within what `a53e680` showed. The stall of 5.7 s came during a pause, and hit bystanders too.
Its cause is not known; the VM's disk may have been nearly full. The host withheld 7% of the time in the first run of `fc73ed3`.

So were the last ones, which have journal nodes verify their entry logs and change how metadata nodes take snapshots:

| | `9fc98d0` | `aa3461f` |
|---|---|---|
| Worst stall of the run, ms | failed, 581, 839 | 828, 742, 1,070 |
| Victims' stall when an executor is killed, ms | –, 581, 475 | 652, 742, 777 |
| Added delay, median, ms | –, 27, 26 | 35, 28, 27 |
| The same, 99th percentile | –, 231, 131 | 340, 147, 166 |
| CPU for an event, µs | –, 336, 334 | 362, 344, 326 |
| &emsp;of which journal nodes | –, 16, 15 | 16, 15, 14 |

The run that failed found the VM's disk 99% full, so its journal nodes took no writes. CPU and delay show no clear cost. The victims of a kill stalled longer than in either run of `9fc98d0`,
and about as long as at `698a91b`. The host withheld 3% of the time in the first run of `aa3461f`. This workload does not use the `file://` store, so what its fixes cost was not measured.

## The rebuilt executor, before those fixes

Replicated stores and full-size heaps, on a 32-core VM that ran nothing else. **One run each,** of about two minutes, and not taken in turns with
the native runs. The builds are from the hours before `3eaad34`.

| | Native | Driftwood | Aim | |
|---|---|---|---|---|
| `tool-loop` with its faults, µs of CPU an event | 149 | 1,139: **7.6×** | 5× | missed |
| `dirty-heaps` with its faults. [This run failed](bugs/the-first-list.md#still-open). | 181 | 1,549: **8.6×** | 5.5× | missed |
| `one-executor`, settled | 152 | **1.08×** | 0.8× | missed |
| A sleeping harness | | 240–330 KB | 100 KB | missed |

| Worst stall, ms | |
|---|---|
| `tool-loop`: an executor frozen, another frozen, one killed, a rack frozen | **1,241**, 844, 496, 372 |
| `full-executors`: one killed, while the host withheld 11% of the time | **2,620** |
| `dirty-heaps` at `08fb81d`, which passed: 30 moves, a drain, a rack killed | 560, 1,072, **4,651** |

In the first two rows, the slowest programs of the worst fault fetched layers that their standbys lacked, or replayed for want of drafts.

## Failures, moves and sleep

Replicated stores and full-size heaps, with the whole cluster and the lab on one 32-core VM. No run broke a promise. A stall is the worst
that any affected user saw, in ms. **Every full-size run since [drafts](drafts.md) is here,** and no commit has more than three.

| | Aim | **`3fd706b`,** Xeon | `0756ba7`, EPYC | `fb23b11`, a crowded EPYC: median (worst) of 3 | Before drafts, EPYC | v0.1.0, EPYC |
|---|---|---|---|---|---|---|
| Executor killed | 2,000 | **114, 128** | 213 | 276 (**3,316**) | 483, 450 | 1,001 |
| Executor paused | 4,000 | **340, 303** | 318 | 856 (1,076) | 511, 673 | 1,137 |
| Rack lost with its disks | 5,000 | **252** | 300 | 777 (1,430) | 653 | 1,026 |
| Rack gone silent | 7,000 | **474** | 330 | 447 (449) | 865 | 1,236 |
| Bystanders' p99 delay in those two | 50, **missed** | 90, 176 | 51, 38 | 121 (647), 52 (57) | 25–37 | 569, 412 |
| 30 migrations at once | 100, **missed** | 128 | 219 | 1,431 (2,240) | 1,001 | 614 |
| A drain of 42 to 47 | 100, **missed** | 135 | 259 | 640 (744) | 330 | 1,925 |
| Until that node is empty, s | 30 | 7.2 | 8.6 | 12 (14) | 6.3 | 2.1 |

```sh
driftwood-lab run workloads/crash-at-peak.json --replicated    # and rack-loss.json, drain.json; 44 GB of disk, 50 GB of memory
```

- **The Xeon** ran nothing else. Its runs ended 20 s early, and its moves are from `e40a535`, one commit before. Events were 47,700, 42,200 and
  21,500 a second, at 249–257, 377 and 495 µs of CPU each. The silent rack's worst wait came 15 s after the fault, as the rack returned; its failover took 372.
- **The crowded EPYC's** host withheld 9 to 17% of the VM's time, and that commit had [threads that could starve an executor](where-the-delay-goes.md#the-tail-is-compression).
  Five of its six runs with failures had their worst stall, of 0.7 to 2.4 s, in the first seconds and with no fault. We have not been back to such a host.
- **Healthy executors were evicted:** one just after a kill, which is the 3,316, and some while heaps were being built, before the clock started. That gave
  the Xeon's second run 81 and 97 victims instead of 50 and 60. [Both have been addressed](the-last-hundred-milliseconds.md#silence), the latter in `b595d73`.
- **Moves are close to what the harness does to itself.** It computes for long when it rewrites 8 MB and collects garbage: bystanders stalled 174 and 92 ms on
  the Xeon, and with no move at all the worst stall on the crowded EPYC was 303.

Where the time goes in the Xeon's first run, in ms since the executor was last heard. The standbys start on suspicion, beside the first three steps.

| | Detected | Sealed | Assigned | All live | The slowest program: fetch | Load | Read the log | Replay | Attach |
|---|---|---|---|---|---|---|---|---|---|
| Killed, 50 programs | 20 | 55 | 60 | 134 | 1 | 5 | 74 | 30 | 1 |
| Paused, 60 | 292 | 322 | 333 | 348 | 16 | 9 | 52 | 5 | 4 |

**Before and after, taking turns:** 72 such harnesses on 12 cores of the Xeon while it was busy, three runs each. The starving threads, which cost CPU too,
were still there, and the timeout was still 200 ms.

| | Killed | Paused | CPU, µs/event |
|---|---|---|---|
| `cddcc58` | 337, 354, 290 | 498, 580, 554 | 412, 405, 392 |
| `0fde8f4` | 101, 331, 78 | 238, 243, 261 | 473, 479, 447 |

Without those threads, and with 10 MB heaps, two short runs took 387 and 393 µs an event, and one of `cddcc58` took 418.

### Checkpoints, age and sleep

One run each, on the Xeon while builds used its other cores.

| | Measured | Aim | |
|---|---|---|---|
| A checkpoint's pause: p50, p99, worst of 2,366 | 0.5, **2.4**, 18.5 ms | 10 at p99 | met |
| Written to the store in ten minutes, for each harness-minute | **8.9 MB** | 10 | met |
| The same, counting all of the heaps built before the clock started | 10.4 MB | | **missed** |
| Recovery after 18 million events, against new: medians of five kills | 435 and 355 ms: **1.23×** | 1.5× | met |
| Their worst | 611 and 412 ms | | |
| That program's disk in each fifth of its life: store, journal | 393–411 and 275–307 MB | flat | met |
| Memory for a sleeping 100 MB harness | **0.5 MB** | 1 | met |
| Its first reply: p50, worst of 18 | 16, **35 ms** | 250 | met |

```sh
benchmarks/checkpoints.py workloads/one-executor.json --replicated --cpus 24-31 --duration 600    # at fb23b11
benchmarks/checkpoints.py workloads/ageing.json --replicated                                      # at 0756ba7
```

- Once the heaps were stored, the store grew by 5.4 MB a harness-minute. No chain needs a new base within ten minutes; in the long run that adds about 3 (calculated).
- The ageing program streams 120 times as fast as a real one, so it has more to replay. ZooKeeper's logs grew from 2 to 9 MB meanwhile.
- Sleepers' memory is the growth of three executors' PSS from `idle.json --programs 3` (89 MB) to `--programs 50` (113 MB), without the kernel's own.
  Before the wakes, cached layers were dropped from the VM's page cache twice a second. Its host may still have had them.

## CPU and delay for each event

**CPU barely meets its aim, and delay misses its.** Figures are medians of three runs with the worst in brackets. Stores are replicated and sync. The *EPYC* is a
32-core VM that ran nothing else, on a shared host, and the *Xeon* another; each has one virtual disk for all the stores.

| At `b595d73` on the EPYC, unless said | Aim | Measured | |
|---|---|---|---|
| CPU per event against native | ≤ 1.5× | 1.49×; the three pairs gave 1.35, 1.54 and 1.46 | met, just |
| Added delay p50 | ≤ 3 ms | 4.5 (4.9) | **missed** |
| p99 | ≤ 10 ms | 33 (67) | **missed** |
| p99.9 | ≤ 50 ms | 50.4 (116) | **missed** |
| Journal bytes per event | under the event's 191 | 54 (56) | met |
| Four times the load, on sixteen cores for 15 s | p99 ≤ 50 ms | 100,700 events/s with 320 (619) | **missed** |
| The same for 45 s on a quieter host, at `5cc1d25` | | 104,100 with 123 (124) | **missed** |
| `agents.json` p99 for an event, and to the first token | ≤ 25 ms | 35 and 22; 64 and 52, in two runs | **missed** |
| Overload | refuses, is bounded, evicts nobody, recovers | all four; but some users stall for over 30 s | **partly met** |

```sh
make build
BASELINE=../v0.1.0/target/release/driftwood benchmarks/targets.sh    # DURATION=40 shortens the runs
```

The cases of each group took turns on `one-executor.json`, with full-size heaps. The cluster, or the 133 native processes, is confined to eight cores and the lab to
the rest. CPU is that of every process but the lab's, in µs per event; delay is in ms. All delivered 26,000 to 26,500 events a second.

| | CPU | Executor | Bookies | Anchor | p50 | p99 | p99.9 |
|---|---|---|---|---|---|---|---|
| **EPYC, 40 s:** native | 153 (173) | | | | 0.32 (0.34) | 1.0 (1.4) | 3.1 (3.6) |
| `b595d73` | **229** (233) | 166 | 27 | 25 | 4.5 (4.9) | 33 (67) | 50 (116) |
| **A busier EPYC, 75 s:** native | 185 (189) | | | | 0.37 (0.41) | 5.1 (442) | 15 (999) |
| v0.1.0 | 243 (256) | 180 | 28 | 23 | 7.1 (19) | 39 (208) | 57 (340) |
| `5cc1d25` | 232 (234) | 167 | 29 | 26 | 5.7 (7.2) | 48 (72) | 89 (132) |
| **EPYC, 60 s, one run:** native | 142 | | | | 0.29 | 1.1 | 3.3 |
| `ce418a1` | 165 | | | | 4.2 | 10.4 | 14.5 |
| **Xeon, 600 s, one run beside builds:** `fb23b11` | 155 | | | | 2.6 | 31 | 108 |

**The one run of `ce418a1`, from before drafts, is much better than the latest ones.** It was on another VM, and the two have not taken turns, so we cannot say
whether that is a regression. The tail at `5cc1d25` was also worse than v0.1.0's in two rounds of three. Short runs include the storing of 13 GB of new heaps.

The ratio depends on how dear it is to wake an idle core, which the native processes do for every event. Expect a worse one on bare metal.
The journal has [the profile](cpu-per-event.md), [the delay stage by stage](where-the-delay-goes.md), and [strict mode](output-gate.md).

### Delay against load

![Added delay against load](delay-against-load.svg)

The EPYC at `3af26d5`, with 8, 133, 266 and 532 harnesses (`--programs`). The first and third points are single runs of 6 s with 2 MB heaps.
The last is on sixteen cores, and did not keep up: 92,500 events a second with a p99 of 1,245 ms (1,638). A lock that was
[found afterwards](cpu-per-event.md#headroom) is the likely cause.

The Xeon, after that fix, with `--cpus 16-31 --programs 532 --heap-mb 2 --duration 12`: 101,800 events a second (101,300),
p50 9.2 ms (14), p99 52 (111), 118 µs an event. **A run just before those three failed the lab's checks,** while other tests
took the machine's load average to 320 and the executor fell silent three times. Its report was lost, so which check failed is not known.

### Agents

Two runs of `agents.json --replicated --duration 125` on the EPYC at `5cc1d25`: 11,500 events a second, at 710 µs each. This load is spread thinly over six
executors, and its prompts are large. Outside faults the p99 was 35 and 22 ms for an event, 64 and 52 for the first token, and 71 and 56 after a sleep.
Killing a bookie stalled users for 43 and 59 ms. Killing an executor stalled its users for 357 and 562, most of it spent reading the log.

Run natively, 300 of these harnesses take 22 ms (p99) to a first token by themselves.

### Overload

`benchmarks/surge.py 30-31 24-29 20 290 360`, one run at `0fde8f4` on the Xeon. Two executors on two cores carry 20 harnesses, and 290 more join
for six minutes. Those ask for 58,000 events a second, and 27,000 are delivered.

| Second | The steady users' p50 and p99, ms | Executors' and anchor's memory, MB | A new start |
|---|---|---|---|
| 9 | 8, 21 | 338 and 14 | accepted |
| 49 | 3,129, 17,302 | 4,092 and 87 | refused: "every executor is overloaded" |
| 173 | 655, 11,272 | 6,562 and 77 | refused |
| 215 | 1,245, 20,185 | 4,745 and 107 | refused |
| 298 | 219, 7,438 | 4,812 and 91 | refused |
| 381 | 162, 5,669 | 5,797 and 91 | refused |
| 402, after the surge | 45, 190 | 4,932 and 70 | accepted |

Memory levelled off, nobody was evicted, and it recovered. **But the run failed the lab's checks,** because some users waited for more than 30 s.
A surge of 330 for two minutes passed, where three like it had failed before [one cause was removed](where-the-delay-goes.md#overload). At 1.6 times
capacity every check passed.

### Restate

Restate 1.8.1 with four partitions and its TypeScript SDK in four processes, on the EPYC's same eight cores. Each of 133 handlers
tries to record a 200-byte step every 5 ms, for 5 s after a warm-up.

```sh
git checkout a806958 && cd benchmarks/restate && npm install --ignore-scripts
unshare -rn sh -c 'ip link set lo up && node run.js 24-31 200 5'    # no network, so it cannot look for releases
```

| | Events/s of 26,600 | CPU, µs/event | p50, ms | p99 | p99.9 |
|---|---|---|---|---|---|
| Restate | 20,046 (19,848) | 309 (311), of which the server 171 | 6.3 (6.3) | 13 (13) | 23 (28) |
| Driftwood, at `3af26d5` with 10 MB heaps | 25,869 (25,853) | 221 (224) | 5.3 (5.5) | 16 (19) | 42 (45) |

**This is not like for like.** Restate keeps one copy where Driftwood keeps three. Its handlers read no socket, parse nothing and
have no heap to checkpoint. Its delay is that of one step, and leaves out the queue that grows because it is behind; Driftwood's
runs from the model to the user. In Driftwood's favour: nobody would use Restate like this rather than batch tokens, we did not
tune it, and 138 µs of its cost is Node's.

## On separate machines

[`benchmarks/fleet`](../benchmarks/fleet) makes such runs repeatable, and [its first two](twelve-executors.md) are the latest figures. Those below are from before it.

Each role was started as in [the guide](../docs/operations/deploy.md), without TLS, and `driftwood-lab run --api` checked every byte. The VMs' traffic
goes through tunnels that use their own cores and take 2 to 3 ms a round trip. Their processors differ, and their hosts are shared.
**One run each,** and none broke a promise.

**Faults and power cuts,** at `1ea5415` on 11 two-core VMs, under 24 streaming harnesses of 20 MB. A power cut drops every write that
was not synced. Machines of one role were cut together, and the roles within two seconds.

| | Worst stall | Connections lost |
|---|---|---|
| Power cut of every machine but the anchor's, twice | 7.4 and 9.1 s | none |
| The same, with the anchor killed too | all were streaming again after about 8 s | all, as expected |
| 29 faults at random, one at a time: power cuts, pauses, partitions (one-way too), loss and delay | 1.1 s | none |
| Upgrade from v0.1.0 of two controllers and three executors, one by one with SIGTERM | 268 ms | none |

The anchor and the stores stayed at v0.1.0. Two other upgrades lost no connection either: one on the same VMs, of the executors alone
under load, stalled for 135 ms, and one on a single busy machine for 212 ms.

Earlier versions met 104 faults on 13 such VMs, at `08be663` and `d1c3cd3`. Those also had clocks off by a day, a third of the machines
cut off together, and machines replaced by empty ones. The worst stall was 9.9 s, in a power cut.

**A rack of executors with 133 harnesses each,** at `3fd706b` on 58 VMs. 32 executors had eight cores each and streamed 840,000 events a second in all, so the
survivors were fully loaded already. Their own heaps were 1 MB; the victims' were as large as the store's one 32 GB disk allowed. Times are in seconds.

| Lost | Victims' heaps, MB | Links capped at | Detected | Sealed | Assigned | All live | Worst stall |
|---|---|---|---|---|---|---|---|
| Five, killed | 1 | | 0.03 | 0.26 | 0.36 | 0.95 | **0.98** |
| Three killed, and two more 5 s later | 1 | | | | | | **3.9** |
| Four, silently | 15–30 | 5 Gbit/s | 0.30 | 0.61 | 0.74 | 3.1 | **8.9** |
| The same | 25–45 | 5 Gbit/s | 0.30 | 0.54 | 0.66 | 0.94 | **4.9** |
| The same | 25–45 | 10 Gbit/s | 0.28 | 0.48 | 0.56 | 2.2 | **5.2** |

**With the larger heaps, the worst stalls came after the programs were live,** in an aftermath of 27 to 50 s, and we do not know why. The store was sending new
standbys their layers at its cap, but doubling the cap did not help. The busiest hosts withheld two or three of an executor's eight cores. No healthy executor was seen to be evicted.

Before [drafts](drafts.md), killing five of 30 stalled users for 3.3 s, and silencing four of 12 onto 16 busy cores for 6.1 s. With heaps of 50–150 MB
and the store's link capped at 1 Gbit/s, killing an executor with 15 harnesses stalled them for 153 ms, and for 9.7 s with standbys switched off.

![Delay and throughput, second by second, while five of 32 executors are killed](delay-through-a-failure.svg)

That is the first row. `benchmarks/timeline.py TITLE REPORT.json...` draws it from the labs' reports.

*Extrapolated to 2,700 restores:* they fall on up to 240 standbys, 11 or so each, which is half as many as in these runs. Sealing 20 logs and assigning their
programs [takes up to 0.5 s](#scale). We expect them to be live in 1 to 3 s, with no bandwidth from the store; without standbys they would first fetch 130–270 GB.
Their new standbys do fetch that afterwards, and the aftermath above may well recur.

## Scale

**Streaming, at three sizes,** at `3fd706b` on 58 VMs: one of eight cores for each executor, six with bookies, one store, and an anchor with a lab beside it
for every two executors. Each executor has 133 harnesses at 200 events a second, with 1 MB heaps and prompts of 2–20 KB. One run each, of 30 to 70 s.
Every byte was checked, and no promise was broken.

| Executors | Harnesses | Events/s | For each executor | p50 and p99, ms, at the worst lab | Worst stall |
|---|---|---|---|---|---|
| 4 | 532 | 104,300 | 26,080 | 18, 54 | 0.5 s |
| 14 | 1,862 | 365,200 | 26,080 | 14, 49 | 0.3 s |
| 32, with a rack killed at peak | 4,256 | **839,200** | 26,230 | 25, 234 | 1.1 s, with no fault; 1.0 s at the kill |
| 32, killed in two steps by a slip of the script | 4,256 | 839,100 | 26,220 | 22, 83 | 3.9 s |
| 32, killed too late to count | 4,256 | 841,000 | 26,280 | 19, 71 | 1.2 s, with no fault |

```sh
driftwood-lab run workloads/scale.json --api URL --app NAME --anchor NAME --bind 0.0.0.0 --advertise HOST --json    # beside each anchor
```

Every size delivered what was asked of it, so the largest has 101% of the smallest's throughput for each executor. That is at one load, and not at the
limit. Delay is far higher than on one machine, and stalls of about a second come with no fault. The VMs' hosts are shared, which may be why.

**The control plane at full size:** 300 executor processes and 40,000 programs that only tick, so the times are the controller's own.

| | Near `f6b08f2`, on six eight-core VMs | `cddcc58` with `01feb19` and `dd28cb1`, on 28 |
|---|---|---|
| Executors, and checkpoints a second | 300, about 3,000 | 308 with 98 anchors, 7,250 |
| The store | our S3 server: 2.6 cores | a stand-in that answers after 20 ms |
| Starting them all, 128 at a time | 22 s | 14 s |
| 20 executors killed: until their 2,660 programs were live | 1.6 s | not recorded |
| 20 more paused | 1.8 s | 1.6 s, of which 1 s is the eviction timeout |
| Both controllers restarted: until one reported 40,000 running | 2.0–2.4 s, and nobody was evicted | not run |
| The leading controller | 0.43 cores, 170 MB | 1.7 cores |
| A ZooKeeper node | 0.11–0.43 cores, 370–450 MB | 0.2–0.5 cores |

Each followed a run that failed: [the first by flooding the store](forty-thousand-programs.md), and
[the second because old layers were deleted far more slowly than new ones came](ten-times.md). That is what would have broken
first at ten times the streaming load, and it is fixed.

**Sizing for 40,000 harnesses at 8 million events a second.** *The last column is all extrapolated,* by a factor of 22 from an earlier run of 14
executors and of 300 from one.

| | Measured | Needs |
|---|---|---|
| Executors | 115 µs an event on the 14, 107–158 on one; 164 MB resident a harness | 300 machines of 8 cores, half in use, and 32 GB or more |
| Their disks | 85–95 MB for each harness stood by for | 15 GB each, and as much again if all their own sleep |
| Their drafts | about 11 MB a harness-minute | 200 Mbit/s each way for each, between racks |
| Anchors | 25 µs an event on the 14, without TLS to users or models | 200 cores, and 13 Gbit/s from models |
| Bookies | 9 µs an event on the 14, 22–31 on one; 56–100 bytes an event, three times | 70–250 cores; 1.3–2.4 GB/s to disks of their own |
| Checkpoint store | 5–15 MB a harness-minute, which standbys read once | 3–10 GB/s in, as much or more out; 2–3 TB. A provider's S3, or [store nodes](#the-checkpoint-store) |
| Controllers, ZooKeeper | above; two shared cores were too few | two and three machines of 8 cores |

## The checkpoint store

Store nodes on VMs of two cores, with as many VMs again for the writers. Objects have the sizes that programs write. Each is encrypted,
synced on two nodes, and read once, as by a standby. There was no TLS. The VMs differ in speed, and their network runs in software on the same cores,
where it took most of the CPU: that limits the rates, and is left out of the CPU figures.
[The design journal](a-replicated-checkpoint-store.md#growing-with-encryption-and-reads) has the method and the other candidates.

The median of three runs of 22 s, and the worst:

| Nodes | MB/s written | Of proportion | CPU-s per GB: store nodes | Writers | Metadata nodes |
|---|---|---|---|---|---|
| 3 | 410 (384) | | 2.1 (2.3) | 3.2 (3.3) | 0.62 (0.65) |
| 6 | 889 (864) | 108% (96%) | 2.2 (2.3) | 2.7 (2.8) | 0.52 (0.53) |
| 12 | 1,750 (1,672) | 107% (93%) | 2.4 (2.4) | 2.7 (2.9) | 0.44 (0.45) |

The worst proportion sets the worst run against the best on three nodes. **With the writers on the store nodes' own VMs, twelve nodes reached only 53%,** since three
keep most of their traffic off the network and twelve cannot.

For each GB, the disks write 2.01 GB and read 1.04. A store node took at most 241 MB of memory. Deleted objects free their space within 30 s, as measured in an earlier run.

*Extrapolated* from the worst runs for 40,000 harnesses, which write 3–10 GB/s and keep 2–3 TB:

| | Needs |
|---|---|
| Store nodes | 7–24 cores, before TLS and the network's own work. At the 128 MB/s a node above, 24–78 such VMs, and half as many again to lose one rack of three |
| Their network | 48–160 Gbit/s in and half that out, in all |
| Their disks | 4–6 TB, and up to 0.4 TB that waits to be freed; half as much again to make a lost rack's copies anew. They write 6–20 GB/s in all, so mind their endurance, and read 3–10 |
| Executors | 10–33 cores in all, to encrypt, send and read back |
| Metadata nodes | One more core each and `--heap-mib 4096`. Measured at 1,200 objects a second with 353,000 stored: 0.8 cores and 1.3 GB |

## The baseline: v0.1.0

Commit `84a1cbce115ad9cb5e751920a3ab49581d8c97f2`. Later versions are measured against it.

```sh
make build
target/release/driftwood-lab run workloads/crash-at-peak.json --replicated
```

**One run of each workload,** with the whole cluster and the lab on an otherwise idle VM: 32 AMD EPYC cores, 128 GB
and one virtual disk. Executors logged each checkpoint. No run broke a promise. Delay is what Driftwood adds to an event, faults
included; CPU is that of all roles but the lab.

| Workload | Events/s | Delay p50, p99, ms | Worst stall, ms | CPU, µs/event | Executors' peak RSS, GB | Peak disk, GB |
|---|---|---|---|---|---|---|
| `smoke` | 1,419 | 2.2, 631 | 993 | 1,653 | 0.4 | 0.5 |
| `one-executor` | 26,426 | 5.7, 20 | 94 | 306 | 21.8 | 9.7 |
| `crash-at-peak` | 45,880 | 11.1, 2,474 | 4,330 | 401 | 51.8 | 44.0 |
| `rack-loss` | 35,897 | 14.8, 20,447 | 22,927 | 474 | 53.0 | 41.6 |
| `drain` | 20,802 | 5.4, 1,073 | 3,314 | 585 | 35.0 | 36.3 |
| `agents` | 11,432 | 4.0, 1,188 | 2,859 | 741 | 28.7 | 38.9 |

`one-executor` keeps up: its 133 harnesses ask for at most 26,600 events a second. `chaos.json` is the background for
random faults and has no figures here.

| Fault | Victims | Their worst stall, ms | Bystanders' worst stall and p99 delay, ms |
|---|---|---|---|
| `smoke`: kill · migrate · pause | 3 · 4 · 6 | 98 · 32 · 993 | 14, 6 · 12, 6 · 11, 6 |
| `crash-at-peak`: kill | 50 | 1,001 | 574, 253 |
| `crash-at-peak`: pause | 60 | 1,137 | 752, 248 |
| `rack-loss`: wipe | 65 | 1,026 | 983, 569 |
| `rack-loss`: pause | 88 | 1,236 | 810, 412 |
| `drain`: migrate | 30 | 614 | 730, 225 |
| `drain`: drain, done in 2.1 s | 47 | 1,925 | 1,975, 1,114 |
| `agents`: kill a bookie | 0 | | 891, 436 |
| `agents`: kill an executor | 167 | 929 | 190, 20 |

In four workloads the worst stall had nothing to do with a fault. It struck all users at once, soon after the heaps were built, when
their first checkpoints were flooding the disk that the bookies share.

## One program, without a cluster

`cargo bench -p driftwood-runtime`, at commit `ea22f43`, on a shared 32-core VM with a load average of 80 to 145.

**Replay.** The lab's Go harness, with a 100 MB heap, relays 60,000 events to a WebSocket user. They are 5 ms
apart in virtual time. The journal is then replayed from a checkpoint. Seven runs, in the thread's CPU time:

| Per event | Best | Median | Worst |
|---|---|---|---|
| Live, the fake model and user included | 45 µs | 50 µs | 59 µs |
| Replay | 41 µs | 50 µs | 65 µs |
| Replay against life at 200 events/s | 122× | 100× | 77× |

The aim is 100×: four of the seven runs reached it. Nearly all of the time is the guest's own code.
At `3af26d5`, on an otherwise idle 32-core EPYC VM and without LTO, three runs side by side gave **148×, 151× and 153×** (33 to 34 µs).

An event of 187 bytes makes 9.5 host calls and 218 bytes of journal. zstd-1 over batches of 27 chunks leaves
34 bytes, which flatters it: the text has ten words, and a real batch mixes many programs.

**Idle memory.** Anonymous resident memory for each of 500 small Go HTTP servers in one process, whose module has
6.1 MiB of initial memory. Three runs gave the same figures.

| Instantiated | Waiting, with a user connected | Asleep |
|---|---|---|
| 76 KiB | 1,541 KiB | 101 KiB |

## Python and JavaScript, without a cluster

`make componentizers && cargo bench -p driftwood-runtime --bench components`, at `1954462`, on 8 cores of a 32-core
EPYC VM. For part of each run, the other cores were compiling the agents [below](#three-languages-on-a-cluster).
Each cell is the median of three runs, with the worst in brackets.

**The transform.** A round of JSON, string handling and recursive calls takes 55 to 122 ms. A run's figure is the median
over 41 rounds of its CPU time against the same flattened module without the transform. The aim is 1.15.

| | CPython 3.14 | StarlingMonkey |
|---|---|---|
| Transformed | 1.02 (**1.24**) | 1.06 (**1.27**) |
| After a resume | 1.06 (1.07) | 1.13 (**1.16**) |
| Checkpointed before every round | 1.05 (1.06) | **1.16** (**1.17**) |

JavaScript after a resume is at the limit, and just over it when it also pays for a checkpoint's page faults. The two
worst figures of the first row come from runs whose quartiles lay about 0.2 and 0.3 apart, where the others' are within 0.05.
Both sides are interruptible by epochs, so that cost is not in these ratios.

**Sharing.** A hundred programs of one app in one process, without any SDK loaded:

| | CPython 3.14 | StarlingMonkey |
|---|---|---|
| Linear memory of each | 15.7 MiB | 9.1 MiB |
| Private memory of each, started and waiting | 0.37 (0.37) MiB | 0.57 (0.57) MiB |
| Private memory of each, after a round | 1.19 (1.19) MiB | 1.70 (1.70) MiB |
| Code and initial memory, resident once for all | 17.2 (17.3) MiB | 24.9 (25.0) MiB |
| CPU time to start one | 0.8 (1.0) ms | 1.9 (1.9) ms |

## Continuations

At commit `7c5b6d5`, on a shared 32-core VM with a load average of 110 to 140. Every import counts as suspending,
as it does in the runtime. [journal/continuations.md](continuations.md) has the story.

```sh
crates/continuation/benches/guests/build
export CARGO_PROFILE_BENCH_LTO=off
cargo bench -p driftwood-continuation -- run .deps/bench-guests/{go-json,quickjs-*}.wasm
cargo bench -p driftwood-continuation -- compile .deps/bench-guests/{go-*,quickjs-json}.wasm
cargo bench -p driftwood-continuation -- suspend .deps/bench-guests/{go,quickjs}-json.wasm
```

**Run time**, against the untransformed module under the same engine settings. A run is the median of 100 paired
rounds in CPU time; these are the ranges of three runs. Driftwood runs with epochs and NaN canonicalisation.

| | Driftwood's settings | After a resume | Neither setting | After a resume |
|---|---|---|---|---|
| Go, JSON | 1.02–1.03 | 1.01–1.02 | 1.04 | 1.03 |
| QuickJS, JSON | 1.08–1.10 | **1.11–1.12** | 1.02–1.03 | 1.09–1.10 |
| QuickJS built with a `switch`, JSON | 1.05 | 1.03–1.05 | 1.01–1.03 | 0.96–0.99 |
| QuickJS, only cheap bytecodes | 1.11–1.12 | 1.12 | 0.90–0.92 | 1.13–1.14 |

The aim is 1.10 on JSON, which QuickJS's default build misses after a resume. The worst figure of all was 1.33:
cheap bytecodes after a resume, with epochs alone.

**What the settings add** to the untransformed module. The ratios above come on top.

| | Epochs | NaN canonicalisation | Both |
|---|---|---|---|
| Go, JSON | 1.08–1.09 | 1.00–1.01 | 1.08 |
| QuickJS, JSON | 1.23–1.24 | 0.99–1.00 | 1.23 |
| QuickJS, only cheap bytecodes | 1.12 | 0.98–0.99 | 1.15–1.16 |

These workloads hardly use floating point. An earlier prototype's matrix multiplication took 3.1 times as long
with canonical NaNs.

**Getting a module ready**, once for each deploy. One run, in CPU seconds; both steps use every core.

| | Size | Transformed | Transform | Compile original | Compile transformed | Machine code |
|---|---|---|---|---|---|---|
| QuickJS | 1.0 MB | 2.9 MB | 0.2 | 2.0 | 5.7 | 3.0 → 9.0 MB |
| Go, JSON | 3.3 MB | 6.3 MB | 0.3 | 4.8 | 10 | 7.5 → 15 MB |
| Go with both model SDKs | 71 MB | 118 MB | 3.2 | 75 | 151 | 142 → 255 MB |

The last took 0.9 + 35 s on the clock under that load. At commit `5c1bb08`, with a load average near 40, it took
0.6 + 11 s, against 6.8 s for the original.

**One suspension:** unwinding, capturing, serialising, restoring and rewinding, without linear memory.

| | Frames | Bytes | Time |
|---|---|---|---|
| Go | 6 | 132 | 25 µs |
| QuickJS | 11 | 800 | 84 µs |

## Three languages, on a cluster

Commit `1954462`, with embedded stores, on a 32-core EPYC VM that ran nothing else. Each cell is the median of three runs,
with the worst in brackets. Measurements ran side by side, each with its lab on cores of its own, five for each.

| | Go | Python | TypeScript |
|---|---|---|---|
| **Streaming:** 16 harnesses of 50 MB, 200 events a second each | | | one run |
| Executor's CPU per event | 290 (292) µs | 906 (964) µs | 651 µs |
| All nodes' CPU per event | 377 (378) µs | 986 (1,042) µs | 728 µs |
| Executor's final PSS, per harness | 71 (71) MB | 67 (67) MB | 82 MB |
| Added delay, median | 3.5 (10.4) ms | 3.6 (8.2) ms | 2.7 ms |
| Added delay, 99th percentile | 14 (49) ms | 14 (28) ms | 10 ms |
| Worst stall, with no fault | 44 (91) ms | 122 (300) ms | 160 ms |
| **Failover:** an executor with four such harnesses is killed | | | two runs |
| Worst stall | 47 (151) ms | 258 (1,197) ms | 265 and 319 ms |

```sh
taskset -c 0-4 benchmarks/languages.py streaming LANG     # or failover
```

- **Three of TypeScript's six lab runs are missing.** Each run had 105 s, building and compiling included, and these were cut off.
  Its others took nearly as long. No run that finished broke a promise.
- The VM's host was shared. Its cores waited for the host's for 101, 70 and 332 s in the three rounds of lab runs, and the
  third gave every worst delay and stall.
- CPU per event is about twice what a busy machine gave earlier (131, 410 and 377 µs). Few harnesses share an executor's fixed costs
  here, so compare the columns only with each other. The lab's harnesses use `net/http`, `httpx` and `fetch`; an official SDK costs more.
- Python stalled for 2 to 4 s with no fault under a load average of over 200. Here it did not.
- Python and TypeScript each passed `smoke.json` once with `--replicated`, on another machine.

### The agent that `driftwood new` writes

It streams through OpenAI's official SDK. These figures are from commit `07c2b17`, on a 32-core EPYC VM that ran four of the measurements at a time,
each on eight cores. Each cell is the median of three runs, with the worst in brackets.

| A hundred of them, with embedded stores | Go | Python | TypeScript |
|---|---|---|---|
| Module | 55 MB | 96 MB | 34 MB |
| First deploy, which compiles it | 16 (16) s | 14 (16) s | 12 (13) s |
| From `driftwood start` to an open WebSocket | 21 (22) ms | 54 (57) ms | 27 (29) ms |
| Its first answer, of 20 events from a model that takes no time | 9 (9) ms | 61 (61) ms | 23 (24) ms |
| Private memory of each after that answer, awake, its process included | 1.9 (1.9) MB | 15 (18) MB | 3.2 (3.2) MB |
| Code and initial memory, once for all, with the executor's own | 66 (66) MB | 74 (81) MB | 47 (47) MB |

**CPU against the same agent run natively.** 64 agents each receive 100 events a second, and are measured for 30 s after 30 s. The cluster is replicated, with two
executors and the default `max_delay`. Natively each agent is a process of CPython 3.11 or Node.js 20. Driftwood's CPython is 3.14.

| µs for each event | Python | TypeScript |
|---|---|---|
| Native | 697 (742) | 371 (427) |
| &emsp;of which user time | 633 (674) | 301 (337) |
| Node.js with its compilers off | | 573 (602) |
| Driftwood, all nodes | 1,145 (1,149) | 1,085 (1,097) |
| &emsp;workers' user time: the interpreter, and the host calls that it makes | 715 (725) | 741 (741) |
| &emsp;workers' system time | 82 (85) | 83 (92) |
| &emsp;executors | 179 (187) | 112 (115) |
| &emsp;the anchor | 28 (30) | 31 (31) |
| &emsp;stores and controllers | 132 (134) | 118 (128) |
| **Driftwood against native. The aim is 1.5×** | **1.6×** | **2.9×** |

Both miss the aim. In Python the interpreter is 62% of the whole, but costs only 1.13 times what it does natively, so most of the difference is the cluster's.
In TypeScript it is 68% of the whole, and twice all that Node.js takes: the engine has no compilers. Against Node.js without its own, the ratio is 1.9×.

```sh
taskset -c 0-7 benchmarks/languages.py agents LANG
taskset -c 0-7 benchmarks/languages.py cpu LANG --replicated
taskset -c 0-7 benchmarks/languages.py native LANG        # for TypeScript, also with --no-opt --no-sparkplug
```

Today's SDKs take about 7% less in Python and 16% less in TypeScript than those of `67907d9`, side by side under `driftwood run`. `cpu-dense` and `native-dense` run
160 agents at 20 events a second. They gave 2.6× for Python and 2.1× for TypeScript, in [single runs on a busy machine](cheaper-interpreters.md#in-a-cluster).

### From an edit to a running program

`benchmarks/languages.py edit LANG` adds a line to that agent under `driftwood dev`, and waits for the line to run. The aim is 5 s. These are on eight cores of
the same kind of VM, with three executors.

| | Go | Python | TypeScript |
|---|---|---|---|
| Median, and worst | **20 (21) s** | 1.1 (1.2) s | 0.8 (0.9) s |
| Edits, and commit | 3, at `c05ba9f` | 9, at `07c2b17` | 9, at `07c2b17` |

Go [compiles the whole module again](edit-and-run.md#go-misses-the-aim).

### Age

These are single runs on a busy machine, since they measure only sizes. In a turn, a user connects to the template's agent,
receives an answer through the official SDK, and leaves.

| | Turns | Linear memory | The rest of a checkpoint |
|---|---|---|---|
| Go | 40,000 and 120,000 | 31.6 MiB at both | 341 bytes at both |
| Python | 40,000 and 120,000 | 43.6 MiB at both | 3,614 and 3,613 bytes |
| TypeScript | 40,000 and 120,000 | 11.6 MiB at both | 459 bytes at both |
| TypeScript, abandoning answers | 50,000 and 150,000 requests | 13.1 MiB at both | 11 and 15 KB, with 8 between |

Since those runs, the host has come to remember a model SDK's latest 512 calls, which adds about 10 KB of state.

```sh
DRIFTWOOD_AGEING_TURNS=40000 cargo test -p driftwood --test languages -- ageing --nocapture
```

An executor with one TypeScript harness of 1 MB ended 931,000 events at a PSS of 61 MB. Before
[its collector was tuned](interpreters-memory.md), it had 216 MiB after 646,000.

## What TLS costs

Mutual TLS on every link added **about 19 µs of CPU per event, or 9%**, nearly half of it in the bookies. No
difference in delay could be told from the noise. Users were on `ws://` and the model on `http://` throughout, so
`wss://` and upstream TLS are not in these figures.

```sh
nice -n -15 driftwood-lab run workloads/one-executor.json --replicated [--tls] --cpus 16-23 \
    --programs 64 --heap-mb 4 --duration 25
```

That is 12,500 events a second, on a release build of `d1c3cd3`. The machine was a shared 32-core VM, busy with
compilers and other clusters. The runs are short and lightly batched, so compare the columns with each other only.

**Four pairs, each run at the same time on the same cores,** so that both met the same neighbours. Load averages
were 74 to 184. CPU in µs per event:

| Role | Plain | TLS | Difference | Its range |
|---|---|---|---|---|
| executor | 116.2 | 120.9 | +4.7 | +3.6 to +6.7 |
| journal | 54.0 | 62.7 | +8.7 | +5.1 to +11.2 |
| anchor | 20.2 | 22.0 | +1.8 | +0.9 to +2.5 |
| metadata | 5.4 | 8.1 | +2.7 | +2.4 to +3.0 |
| store | 3.6 | 4.2 | +0.6 | −0.3 to +1.3 |
| controller | 1.4 | 1.6 | +0.3 | +0.3 to +0.3 |
| **all** | 200.6 | 219.5 | +18.8 | +15.5 to +22.9 |

| Plain / TLS | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| CPU, µs per event | 175 / 191 | 201 / 221 | 215 / 237 | 212 / 229 |
| Median delay, ms | 8.6 / 9.2 | 7.7 / 7.1 | 3.8 / 3.6 | 3.8 / 4.1 |
| 99th percentile, ms | 32 / 36 | 504 / 50 | 96 / 17 | 20 / 16 |

**Five pairs, alternating,** came first and settle nothing: the load average swung between 66 and 980.

| Plain / TLS | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| CPU, µs per event | 205 / 196 | 207 / 229 | 212 / 189 | 163 / 126 | 180 / 219 |
| Median delay, ms | 13.5 / 11.3 | 6.3 / 7.5 | 4.7 / 11.1 | 12.4 / 132.1 | 9.8 / 11.1 |
| 99th percentile, ms | 243 / 100 | 47 / 70 | 28 / 393 | 276 / 23,069 | 96 / 56 |

The fourth run with TLS met the load of 980. It carried only 8,700 events a second and one user waited 29 s, though
no check failed. The executor gave some of its threads a fixed niceness, which undid `nice` for them, so
starvation is the likely cause. That was not confirmed.
