# One measure of pressure

2027-01-10

The factor for the wait has since been [fitted anew](admitting-turns.md#where-the-load-is-1), and now counts the turns that wait.

## The problem

An executor had three signals of load, and an independent review under stress found that none told how near the limit it was.

- **Lag** was how late workers began their answers. A guest with a backlog answers each time slice promptly.
- **Starved guests** were those that computed with under a tenth of a core, and it took 16. So 133 programs on 16 cores could never count.
- **Memory** shared the word "overloaded" with both, and a slow journal got the advice to add executors.

With [users 13 s behind](bugs/delay-metric-missed-a-backlog.md), `status` was green and `capacity_busy_executors` was 0. At half of the capacity that gauge was at its maximum.

## What is measured

A guest has work from when it is given input, or its timer is due, until its worker says that it waits again. That time, less its thread's CPU time, is its **wait**. Input that it leaves unread ends its work at once, and its own
computing is CPU time, so neither counts. Waits are divided by runs, of which there is one for each status or each 4 ms of CPU.

```
supply = allowed − min(cores that other processes use, guests that are waiting)
demand = cores that the executor and its guests use × (0.9 + √(wait / 0.5 s))
```

Idle cores are lost in the same way, but only to waits of over 20 ms. The first version counted them as supply in any case. It would have missed a saturated I/O thread, and workers that are confined to fewer cores than
their executor, as in the reproduction of [an older bug](bugs/busy-executor-beside-an-idle-one.md). The sweep below had no idle cores, so this does not change it.

`allowed` is the lesser of the affinity and the cgroup's quota, with its fraction. The executor is short of cores from a load of 1.2, which on full cores is a wait of 45 ms, where the old limit was a lag of 40 ms.
It is short of journal once commits have taken over 500 ms for 3 s. That and memory are named, and refuse starts, but stay out of the load, or an autoscaler would answer a slow journal with more executors.

## Options

Only the last of each table was built. The others lost on paper, on the review's figures.

| The wait | |
|---|---|
| The kernel's pressure stall information | It is for a whole cgroup, so it counts background jobs and neighbours. It stops at 100%, and the simulation has none. |
| Each worker reads `schedstat` | A system call for each event, or else a figure that is 200 ms old. It misses a hypervisor's steal, and our own I/O thread's queue. |
| The age of the oldest unread input | One guest that is slower than its own stream would overload an idle machine. That is [delay](bugs/delay-metric-missed-a-backlog.md), and not pressure. |
| Count a wait while it lasts | A guest in a call that cannot be interrupted is silent, and its computing would pass for an endless wait. |
| **Time with work less CPU time, once the status has come** | It needs no new reading of a clock, and no new message. |

| The load | |
|---|---|
| The share of the cores in use | It is 93 to 100% from the best goodput to twice that. |
| Runnable guests for each core | A tick wakes a hundred guests at once, so that is over 30 on a core that is 70% used. Past the limit it reaches hundreds, which no autoscaler can use as a ratio. |
| Bytes of input that arrive, over those that are read | It is 1 under any steady backlog, and blind to guests that compute. |
| Use, over use and idle time | Any executor on a busy shared machine would read 1, with a single guest. |
| **Use, times a factor for the wait, over what guests could get** | It follows use below the limit and the wait above it. |

The square root and its two constants are a judgement: full cores should read 1 when there are two or three guests for each, and about 2 at twice the capacity. They were chosen before the sweep, which gave no reason to change them.

## The sweep

Three executors of one core each ran 450 Go agents, in a build with debug assertions. A turn is 400 tokens at 200 a second, and is good if no token is 2 s late. Each step took 20 s.
**Compilers shared those cores, and took the share in the last column.** They gave way as the executors got busier, which flattens the middle of the curve. It was run once.

| Turns a second | Good | Delay, p99 | Wait | **Cluster's load** | Others' CPU |
|---|---|---|---|---|---|
| 1.8 | 1.8 | 66 ms | 1.3 ms | **0.35** | 64% |
| 2.5 | 2.5 | 30 ms | 1.6 ms | **0.44** | 68% |
| 4.6 | 4.6 | 42 ms | 2.8 ms | **0.70** | 65% |
| 6.5 | 6.5 | 501 ms | 6.8 ms | **0.92** | 53% |
| 7.4 | 7.4 | 145 ms | 6.2 ms | **0.97** | 47% |
| 8.6 | 8.6 | 174 ms | 7.0 ms | **0.98** | 46% |
| 10.9 | 10.9 | 1.5 s | 17 ms | **1.06** | 33% |
| 17.0 | 9.4 | 4.6 s | 72 ms | **1.25** | 31% |

It rose with each step, and passed 1 between 8.6 and 10.9 turns a second, where the best goodput was 10.9. The kernel showed the cores 98 to 99% busy throughout.

With 24 agents whose users were 17 s behind, `status` named a critical lack of cores within 7 s, and went on doing so. With six it stayed green, though others took half of the CPU.

With the journal's links held to two thirds of their traffic, `status` named the slow journal after 15 s.

## Cost

The accounting takes 9 to 12 ns for each event, in a loop by itself, where an event takes 75 µs. Reading the kernel's counts takes 65 µs on 32 cores, four times a second.

The gauge takes samples at any pace. Today it gets one each 250 ms and averages over a second, since only placement and people use it. With samples and a window of 20 ms, it shows a surge within 40 ms and its end within 60 ms,
in a test of the state machine. Nothing at an anchor uses it yet, so the ping does not carry it.

## What went, and what stayed

Lag, the count of starved guests and `OVERLOADED_LAG` are gone. The leader still needs to know how long a reading has lasted, so that part of `fleet/strain.rs` is now `fleet/load.rs`.
It also still counts the heartbeat's pauses, since users of a machine that stops for 100 ms at a time suffer at any load. A guest with under a tenth of a core still makes the cache [time its disk](bugs/a-slow-cache-stalled-its-programs.md), from the same waits.

## What it cannot do

- The load is not proportional to traffic. A busy executor works in larger batches, and other processes give way to it.
- A few guests that wait long on a large, shared machine give a low load. That is what keeps a shared machine from refusing starts, and the delay's histogram shows them.
- A saturated I/O thread beside idle cores shows only once it is saturated, so the load then jumps.
- Workers' capture threads are not counted as use, but as other processes.
- In the simulation guests use no CPU time, so the load stays at zero there.
