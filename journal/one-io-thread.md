# One I/O thread, until it is behind

**The problem.** On agent-shaped load an executor's I/O threads were woken 1.8 times for each event, and took 104 µs of it. Tokio's pool wakes another thread whenever two tasks are ready.
But [one thread alone](a-process-for-each-program.md#a-wrong-guess-one-thread-would-carry-all-events) is saturated by a full executor whose programs do not gather.

| Option | |
|---|---|
| Keep the pool, and hold its spare threads in Tokio's parking hook | Not built. From our knowledge of its scheduler, a thread can enter that hook while it counts as searching for work, and Tokio then wakes no other. |
| Several runtimes, each filled in turn | Not built. A program's sockets belong to one runtime, so load could not be moved once it had been placed. |
| **The [anchor's scheduler](anchor-threading.md),** now the crate `tasks` | One thread has the sockets, the timers, the links and the log. Incarnations share a queue, and a helper is woken after 64 of them in a row. |

An incarnation has no Tokio budget there, so it yields after 32 inputs. It also now takes all that a worker says of one slice in one round, where each chunk and frame used to cost a
look at every mailbox and deadline. Heartbeats keep their own thread.

**Figures.** They include that last change, and [fewer cut slices](cost-of-an-event-with-holders.md#smaller-changes). Release builds, on a machine with a load average of 150 to 270, one run each.

| I/O threads, for each event | Pool: wake-ups; µs | One thread | And [shared memory](answers-in-shared-memory.md) |
|---|---|---|---|
| `tool-loop-dense`, 200 programs | 1.79; 104 | 0.95; 88 (another run) | 0.74; 83 |
| `crash-at-peak`, 100 programs | 0.75; 47 | | 0.31; 35 |

**A wrong guess.** We expected 45 µs and not 83. The thread's own code took as long as before: it is still woken about thirteen times a tick, and starts cold each time.

**Not shown.** The delay of a full executor with `max_delay = "0ms"`, which the pool was introduced for. Both builds were starved of cores when we tried it, with medians of 24 ms and, for the pool, 90.
If it proves worse on a quiet machine, wake a helper sooner: an incarnation's turn is several times as long as an anchor's task, for which 64 was chosen.
