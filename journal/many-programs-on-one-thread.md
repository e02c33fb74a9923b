# Many programs on one thread: built, and not shipped

An independent review, made by a model, built and measured this. The code is commit `7ed85b7c`, on top of `b7b7bdf6`, with its scripts in `benchmarks/event-path/`. Neither the tests nor the simulation were run on it.

**The problem.** An executor gathers events for 12 ms, which is most of a token's delay. A tick of 2 ms gives that back, but costs about 50 µs more for each event, because every event then wakes a process.
Could we have the short tick at the old price by running many programs of one app on one thread?

**Where a wake-up's cost goes.** This feeds the real runtime with no cluster: 133 programs, one event each in turn, on a 32-core EPYC VM. Cells are µs an event, as medians of three.

| | C relay | Go | Python SDK | TypeScript SDK |
|---|---|---|---|---|
| One warm instance | 4.0 | 30 | 412 | 392 |
| All on one thread | 4.7 | 45 | 689 | 543 |
| A process each, on one core, each waking the next | 13 | 77 | 726 | 556 |
| A process each, woken by a socket, as shipped | 44 | 90 | 786 | 679 |

So a process costs a Go guest about 45 µs, which is half of its event. It costs an interpreter about 100, which is an eighth. An interpreter's larger loss is its own cold data, and no scheduler cures that.

**In a cluster,** with the Go harness, 133 programs and checkpoints off. A *shard* is a worker with many programs, and a *lane* takes tokens from link to shard to log without waking the program's task. Each indented row adds to the one above.

| | Tick | µs an event | p50/p99, ms |
|---|---|---|---|
| Native processes | | 151 | 0.5/9.8 |
| As shipped | 12 ms | 168 | 15/28 |
| Shards, lanes and prefetching | 12 ms | 137 | 17/30 |
| As shipped | 2 ms | 237 | 9.7/25 |
| – four shards and one I/O thread | 2 ms | 191 | 8.1/20 |
| – lanes | 2 ms | 186 | 8.8/22 |
| – prefetching a guest's cache lines | 2 ms | 180 | 8.1/21 |
| – no containment of a guest that overruns | 2 ms | 154 | 6.3/15 |

On the loads that look like real agents it gained nothing. `tool-loop-dense` took 406 µs with a 5 ms tick against 385 as shipped, and a Python agent on the OpenAI SDK took 1,193 against 1,135, in one run each.

**What failed.**

- Handing the queue to a spare thread when a guest overruns cost 26 µs, and lengthened the tail. Preempting the guest and moving it cost between nothing and 25.
- Prefetching saved 6 to 11 µs in the microbenchmark, and nothing that a second machine could confirm. Huge pages showed no gain.
- The tail did not move. A tiny C guest has the same one, so it is not the guests' doing.

**The decision: keep a process for each program.** The gain is a fifth for Go, and none for the languages that agents are written in. The price is isolation: a guest that escaped Wasmtime would have its neighbours' memory and keys,
and one crash, one kill for memory, or one wait on `mmap_lock` would hit them all. An [earlier trial](a-process-for-each-program.md) of shared processes with a thread for each program had found no gain either.

**What is worth taking from it,** with processes kept:

- The short tick alone gives nearly all of the lower delay, so the tick should follow the load.
- Workers that wake one another on one core got half of the threads' gain in the microbenchmark.
- Lanes saved 7 µs of the executor's I/O thread. The prototype's are unsafe: they append a chunk before it is counted, so a log could be trimmed too far, and they skip the rate limiter.
- An anchor's read and write cost 18 µs when it is woken for each token, and 12 if it reads at a 2 ms tick. io_uring saved only 1.5 more.
