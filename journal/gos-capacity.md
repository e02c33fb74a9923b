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

**The aim is missed.** One executor now serves about 140 Go turns a second with a p99 of about 200 ms. `b7b7bdf6` serves at least 173, with a p99 near a second, and keeps a p99 of 250 ms only up to 80 or 100.

Both are release builds without LTO, on a 32-core EPYC VM that did nothing else. They took turns, three times each, and the new checkout's benchmark drove both. Three clusters ran side by side, each with 1,500 agents, four cores for executors and four for all else.

```sh
cd benchmarks; sudo taskset -c 0-7 python3 -m overload sweep --binary BINARY --executors 1 --programs 1500 \
    --capacity 100 --seconds 17 --percents 80 100 115 130 145 160 175    # also --transport ws, and --executors 2 --cores 2
```

A cell has the three rounds. In the third, the host took cores away from both builds: the VM waited 382 and 391 s for them, against under 1 s in the others. Every answer was checked, and none was wrong.

| | One executor, HTTP | One executor, WebSockets | Two executors of two cores, HTTP |
|---|---|---|---|
| Best goodput of `b7b7bdf6`, turns a second | 173, 173, 106 | 172, 170, 109 | 168, 166, 99 |
| Its p99 there, ms | 871, 955, 2,089 | 955, 1,585, 1,660 | 2,188, 1,047, 1,148 |
| Its best with a p99 of 250 ms | 101, 76, none | none, 77, none | none |
| **Best goodput now** | **142, 139, 98** | **127, 134, 101** | **109, 110, 80** |
| Its p99 there, ms | 191, 209, 209 | 191, 240, 209 | 240, 229, **263** |
| The worst p99 of any step now, ms | 209, 209, **251** | **263,** 240, **302** | **288, 251, 316** |
| Good turns of 175 offered in the third round, before and now | 0; 93 | 0; 80 | 0; 80 |

- In the first two rounds the old build's best was the sweep's last step, so its limit is higher still. The new build has at most 81% of it over HTTP, 76% over WebSockets and 66% with a standby. In the third round, where the old build did collapse, it had 92%, 93% and 80%.
- **0.5.0 was not in this comparison,** so what the changes gain together has not been measured on a quiet machine, and the figures at the top are of another one. The gains by themselves suggest a quarter on one executor.
- The last steps come over a minute after the cores have filled, so they include drafts that had been put off. Sleep can be put off for two minutes, which is about as long as a sweep, so a longer overload may have a few percent fewer turns.

## What it costs elsewhere

These are development builds, before and after, side by side on reserved cores of an overloaded machine, once each. The second rig's cores were about 4% slower, by the anchors' and the guests' CPU.

| | Before | After |
|---|---|---|
| The C relay, 133 programs: µs an event; p50/p99 of the median second | 90; 16/42 ms | 92; 21/49 ms |
| Its p99 over the whole run, start included. 0.5.0 had 401 ms beside them | 110 ms | 1,122 ms, which is not explained |
| Twelve SDK agents in three languages: bytes an event sent to standbys; held; stored | 6,727; 3,156; 749 | 6,804; 3,328; 865 |
| Their captures, µs an event | 124 | 110 |
| Python agents at twice the old capacity, without the change to copies: good turns; p99 | 35; 240 ms | 46; 251 ms, and 380 in one earlier step |

Drafts for standbys are made when they were, so a failover has as much to replay. That was read and tested in the state machine, and not timed. The longer restart of a lone executor was not timed either.

**The fixes since 0.5.0** show no cost for an event. Before these changes the relay took 90 µs in a development build, and 82 in 0.5.0's release build, and a Go profile had no new function in it. That is a bound, since no two builds of one kind were compared.

## What stands in the way

With all but the change to copies, past the capacity: the guests' own code had 50% of the cores, the rest of their threads 15, captures 14, the I/O threads 12, all else 6, and 3 were idle. At its best the old build had 60 to 68, 17 to 20, 4, 9, 3 and none.

- **Captures.** A Go agent's collector goes through its whole heap in a few turns, so a draft after 150 ms of running compresses megabytes of garbage. With a standby there is one every 2 s, which is why two executors are furthest behind. The old build left them undone. Only a longer replay would win that back, or a guest that says which of its pages are free.
- **The I/O thread** wakes a program's task for each tick's events, even while its guest waits in the queue.
- **The idle 3%** appeared once captures had no backlog to fill it with. We did not find its cause.
