# Where a Go turn's CPU goes

2027-01-10. It follows [tuning admission](tuning-admission.md).

## The problem

With 0.5.0, one executor of four cores served 104 to 115 good Go turns a second. With `b7b7bdf6`, which admits everything, its best was 134 to 144, at a p99 of 1 to 2.6 s. The aim is the old figure with a p99 of 250 ms.

## The profile, and the limit

`perf` sampled the executor's four cores in [the overload benchmark](overload-benchmark.md), with 1,200 to 1,400 agents over HTTP. The machine's other cores were overloaded, and the same build's goodput moved by a fifth from step to step. So shares of the cores are firmer than turns a second.

| Percent of the cores, past the capacity | 0.5.0, release build | `b7b7bdf6`, development build |
|---|---|---|
| The guests' own code | 46 | 58 to 61 |
| The kernel, for guests: page faults, wakes, system calls | 11 to 14 | 12 to 17 |
| The runtime and libc | 8 | 11 to 13 |
| **Captures** | **16 to 17** | **1 to 5** |
| The I/O threads | 10 | 7 to 9 |
| Merges, the embedded stores, sampling | 5 | 2 |

**The guests' own code takes 16 to 18 ms of a turn in both builds,** whatever the size of their batches. So four cores could serve 240 turns a second if nothing else cost anything. The old build spends 28 ms on a turn, and 0.5.0 spends 36 to 40.

The old build's best is partly borrowed. Its captures starve among hundreds of runnable guests, so its programs neither get drafts nor sleep, and a step or two later it collapses.

Three guesses were wrong.

- **The collector.** With the module's symbols, marking and sweeping are under 2% of the cores. JSON is 26%, and the harness's own churn 12%.
- **Batches.** A guest already finds about 15 tokens when it is woken.
- **That a cheaper capture shows at once.** Past the capacity, captures have a backlog, and four of them compete with twenty guests. They get a sixth of the cores whatever each costs, until they have caught up.

Half of a capture was spent on savings that this agent never gets. The search for [references](references-to-text.md) took 3.5% of the cores, and about as much again in page faults for its copies of the pages. The copies for [changed words](changed-words.md) took up to 6%, once programs had had a few captures.
Both were on trial for eight captures, and a wake begins a new trial. An agent that takes a turn now and then never leaves it.

## What was changed

| | By itself | Its price |
|---|---|---|
| **A survey decides whether a capture is searched for references.** It notes a hash of every 512th byte's text, and looks up 48 places. It keeps no page and no state, and replaces the trial. | Captures fell from 19% of the cores to 14%, in development builds side by side. | The survey is 0.5 to 1% of the cores. It does not see repeats of under 750 bytes. |
| **A page gets a copy only if it resembles what it was.** Eight bytes for each page hold a hash of eight of its words, of which two must be the same. | The copies had been 6% of the cores. | Eight bytes for each page. |
| **Sleep is put off while cores are short and half of the memory is free,** by 20 s at a time, and five times at most. | With no sleep at all, four steps had 4 to 12% more good turns than the same steps beside them. | Memory, up to half of the executor's. |
| **So is a draft that is due only by its age, on an executor that has no other to stand by,** by 15 s at a time, and three times at most. | Not timed alone. **A cluster of two or more gains nothing from it.** | After an overload, a restart reads up to 60 s of the log for 15. Each program's replay is still bounded by 150 ms of running. |
| **Six woken guests for each core, and a load of 1 at a wait of 135 ms,** for five and 120. | With six and 145 ms, five steps had 3 to 25% more good turns than those beside them, and 10% as a rule. | The p99 there was 240 to 251 ms, for 182 to 219. So 135 was taken. |

## Not built

| | Why not |
|---|---|
| A tick of 36 ms while guests queue, which should halve the I/O thread's share | It would break `max_delay`. |
| Not waking a program's task for events that will only join its place in the queue | By the profile it would save 1 to 2%, for a mailbox of our own. |
| Putting off drafts that a standby waits for, or that 150 ms of running call for | Most of what captures still cost is these. They bound a failover's replay, which matters more than this figure. |
| Remembering a trial's verdict across a sleep | It needs a stored field, and a new program would still pay for eight captures. |

## The table

It has yet to be made with release builds.
