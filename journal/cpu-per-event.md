# Where an event's CPU goes, and what was tried

The aim is 1.5 times what the same harness costs as native processes, with a median added delay of 3 ms.
[docs/benchmarks.md](benchmarks-up-to-0.3.0.md) has the results. This is how they were reached.

## The profile

`one-executor.json`, replicated, on eight cores of a busy Xeon VM: 195 µs an event against 74 natively. The executor took 129,
the bookies 42, the anchor 15. The first change was to [Go's control flow](go-control-flow.md). After it, the executor's time was
51% guest code, 18% our code and libc on the event's path, 10% kernel on that path, and about 20% checkpoints, half of that zstd.
No function of ours had more than 1%.

## The experiments

**One run of 12 s each**, with 10 MB heaps, on eight cores of an otherwise idle 32-core EPYC VM, where native took 179 µs.
The host was shared, and runs drifted by a fifth. The anchor is the same in all rows but the last, so it shows the drift.

| | Executor | Bookies | Anchor | All | Executor ÷ anchor | p50, p99, ms |
|---|---|---|---|---|---|---|
| None of the changes | 179 | 32 | 24.1 | 243 | 7.4 | 4.7, 17 |
| Go straightened | 171 | 40 | 28.8 | 250 | 5.9 | 6.4, 21 |
| and entries gather | 172 | 35 | 28.3 | 246 | 6.1 | 6.7, 26 |
| **and the crew** | 142 | 24 | 25.7 | 200 | 5.5 | 4.9, 20 |
| that, with machine code copied to huge pages | 125 | 23 | 24.2 | 178 | 5.2 | 4.4, 13 |
| that, with one Tokio thread, checkpoints at zstd −1 | 156 | 30 | 28.1 | 224 | 5.6 | 5.4, 17 |
| that, with two Tokio threads, a 2.5 ms gap, bookies on the C2 compiler | 130 | 27 | 24.7 | 190 | 5.2 | 5.5, 14 |
| that, with two Tokio threads, anchor pace 500 µs, crew patience 700 µs | 121 | 23 | 22.4 | 173 | 5.4 | 4.8, 11 |

**Gathering entries** (`log/commit.rs`). An entry costs bookies a wake-up and a sync whatever its size. After an entry of
*n* chunks the next waits *n* × 100 µs, up to 1.5 ms. Above 10,000 events a second that settles at the limit, and below it dies
away, with no estimator and no threshold. It saved the bookies a tenth to a third, relative to the anchor. That is less than
hoped: entries were already spaced by 1 ms while one was in flight.

**The crew** (`executor/src/crew.rs`). Tokio wakes another worker whenever two tasks are ready, so 1.5 cores' worth of events
visited all eight. Programs now share one queue, and a thread is woken only when it holds eight tasks for each working thread,
or has not moved for 400 µs. Limiting Tokio to three workers had suggested the gain (90 → 81 µs on the Xeon), but a fixed number
gives up the headroom. Pinning programs to threads was not tried.

**Not kept.**
- *Huge pages* may have gained 6%, which is within the drift, for 30 MB of private memory per module. It then turned out that Linux
  often maps the artifact's file with huge pages by itself (26 of 29 MB in one executor, none in two others).
- *A longer gap, slower pacing and the C2 compiler* gained nothing that one run can show, and the first two spend delay, which is the figure that misses.
- *No epoch checks*, tried to learn their price, gave no figure: building heaps held the crew's threads, and starts were refused as overload.
- *HTTP/2 to upstreams* was not tried. Connections are pooled, and an event costs the anchor one read either way.

## Headroom

At four times the load, delay reached a second while the crew's threads used a third of a core each. They were asleep in `mprotect`.
Growing a guest's memory, or one of `malloc`'s arenas, needs the write lock on the address space. Checkpoints held the read lock,
over a thousand times a second, to populate their buffers, and each waiting writer held up all later readers. The buffers now take
ordinary page faults, which lock only their own mapping.

Two runs before gave 89,000 and 94,000 events a second, with a p99 of 1,294 and 872 ms. Two after gave 100,000 with 80 ms, and,
while other work came and went on the machine, 72,000 with 3,441; a run of the old code between those two gave 18,000.
The stack samples are better evidence than these figures. Three later runs all kept up, with a p99 of 111, 34 and 52 ms.

## Overload

At more than capacity, the first version was unfair and did not notice. A guest that had not blocked for 250 ms was taken for a
number cruncher and sent to the low-priority threads. But a guest that is behind with its stream never blocks either, so those
who were worst off got least: with 480 harnesses on four cores, p50 was 30 ms while p99 passed 19 s. No start was refused, since
the tasks that were being timed ran promptly. And the wait for a thread counted as the guest's run time, which brought on extra checkpoints.

Now a guest that takes in data and answers keeps its place in the crew's queue (`incarnation/streak.rs`), and the age of that
queue is what says "overloaded". With 430 harnesses on the same cores, p50 was 0.5 s and p99 4 s, and starts were refused until the surge ended.

## What is left

Delay misses its aim, and where it goes was not measured stage by stage. It is not the disk alone: a 4 KB sync takes 0.3 ms on the
EPYC, and at 1,500 events a second the median delay is 1.9 ms. At full load the anchor's pace, the crew's patience and the gap between
entries each add some tenths of a millisecond to save CPU. Shortening them was not tried, since the Xeon has no CPU to spare under its aim.
[The next round](where-the-delay-goes.md) did both.
