# A process for each program

2027-01-01

## The problem

Guests, restores, compression and the heartbeat shared one process, and so one `mmap_lock`. On separate machines an
independent review saw a user stall for 14 s after an executor was lost: restored memories were loading through major
faults on mapped files, and ten guest threads at a time waited for the lock behind them. The same review killed 45
executors in 45 s with one guest, and silenced all the neighbours of another that could not be stopped.

Each earlier remedy had been a special case: a second scheduler for guests that stall, and extra patience in the failure detector.

## The options

1. **One process,** as in v0.2.0, with hot paths that avoid the lock. A thread cannot be killed, and a guest that escapes
   Wasmtime has the node's keys, so this could fix the stall and nothing else.
2. **A few worker processes for each module,** with a thread for each program. Built in `a5234cf`, and since removed.
3. **A process for each program that is awake,** forked from a zygote that has the module's code mapped.

2 and 3 share everything but the launcher. These are **single runs**, one after the other on a 32-core VM that ran nothing
else, with replicated stores and before [events gathered](gathering-events.md). No promise was broken.

| | | CPU, µs an event | p99, ms | Peak RSS, GB | Stall at a kill, ms | At a freeze, ms |
|---|---|---|---|---|---|---|
| `one-executor`, 90 s on eight cores | Four shared | 249 | 81 | 20.7 | | |
| | One each | 253 | 88 | 25.1 | | |
| `tool-loop`, 128 s | Four shared | 1,847 | 26 | 44.5 | 198 | 296–349 |
| | One each | 1,750 | 18 | 48.1 | 330 | 319–373 |
| `full-executors`, 100 s | Four shared | 352 | 189 | 46.6 | 643 | |
| | One each | 337 | 193 | 53.9 | 1,204 | |

RSS counts a shared page once for each process, so it overstates what processes cost: all of a module's workers map the same
code. During `full-executors` the host kept the VM's cores waiting for 835 s in all, so its stalls say little. This VM is also
slower than the review's: v0.2.0 took 258 µs on 65 s of `one-executor` here, and 134 on 150 s there.

## The choice

A process for each. The two cost the same CPU, within 6%. Only this one can stop any guest at once, limit one guest's memory,
and keep a crash or an escape to one program. A sleeper has no process at all.

**Sharing recovered sooner from both kills.** Two single runs do not settle that, and we have not found where the time goes.
Forking and confining dozens of workers at once is the first suspect.

Two other changes belong to the same problem. Layers are read with `pread`, so no restore takes a major fault on a mapped
file. And a checkpoint says what its program is waiting for, so a successor adopts a sleeper without loading it.

## A wrong guess: one thread would carry all events

With guests gone, we put links, the log's writer and all incarnations on one thread, to save wake-ups. The tests were happy,
and the median delay on `one-executor` went from 8 ms to 42. The kernel's `schedstat` showed why: over 15 s that thread ran for 10 and
waited for a core for 5. Most of its time went to waking workers, and each of an event's several hops waited for a whole round of them.

Single runs of 15 s, with 2 MB heaps and `max_delay = "0ms"`. Delays are the median of seven sampled seconds.

| | CPU, µs an event | p50, ms | p99, ms |
|---|---|---|---|
| One thread | 232 | 23 | 33 |
| Workers in the batch class, so that they do not preempt it | 238 | 21 | 33 |
| The thread at a niceness of −10 | 235 | 18 | 28 |
| Both, and captures in the idle class | 244 | 16 | 23 |
| Three threads | 253 | 7 | 18 |
| Three threads, with all of the above | 261 | 4 | 13 |

We kept all but the idle class, in which a busy machine might never finish a checkpoint. It costs about a tenth more CPU.

## Against v0.2.0

125 s of `tool-loop` with its four faults, three runs each, taking turns on a quiet 32-core VM. Medians, with the worst run in brackets.
No promise was broken. The new build also has encryption, the replicated store, the new failure detector and gathering, and this does not tell their shares apart.

| | v0.2.0 | Now |
|---|---|---|
| The run's worst stall, ms | 1,292 (1,338) | 375 (758) |
| At a frozen executor, over six, ms | 795 (1,338) | 341 (758) |
| At a killed executor, ms | 130 (145) | **375 (516)** |
| CPU, µs an event | 1,332 (1,497) | **1,768 (1,797)** |
| Of that: executors, journal, store, metadata | 819, 315, 83, 26 | 1,189, 224, 188, 81 |
| Added delay outside faults: p50, p99, ms | 2.6, 15 (17) | 11.5, **61 (84)** |
| A first token's p99, ms | 38 (46) | **117 (122)** |
| Peak RSS, GB, with shared pages counted for each process | 38 | 48 |

**The worst stall is shorter, and the rest is worse.** The aims of 500 ms for a freeze and 300 for a kill are missed, the first in one run of three.
Gathering explains the median delay, but not the p99, which was 18 in the single run above. Nothing here has been profiled yet.

## Since

[Twelve executors](twelve-executors.md) has the first runs on separate machines, and
[the benchmarks](benchmarks-up-to-0.3.0.md#the-rebuilt-executor-before-those-fixes) have later figures for one.
