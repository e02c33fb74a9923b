# The overload benchmark

2027-01-10

## The problem

An independent review measured overload on one-core executors, with an agent of its own, and guessed the capacity from one burst. [Admission](admitting-turns.md) needed a rig that is kept, has larger executors and real agents, and finds the capacity by a sweep. That is [`benchmarks/overload`](../benchmarks/overload).

## Choices

| | |
|---|---|
| The lab's users | They pause between turns, so they offer less as the cluster slows down. Overload needs arrivals that ignore the cluster. The lab's harness is used, with a new route for plain HTTP. |
| The load generator | It is one Go process with the model, so they share a clock. It reports how late its own timers are: 1 to 13 ms at p99 over HTTP, and up to 26 ms over WebSockets at 44,000 tokens a second. |
| What counts as good | No token is 2 s late, counted from the try. A second column counts from the user's first try, so that retries which take first tries' places show. |
| Lost and repeated messages | The model counts its calls for each try, so a refused request that reached its program shows. One user in ten never hangs up, so a lost message shows as an open try. |
| Stores | They are the embedded ones, in memory, since nine JVMs would need cores of their own. `--replicated` has not been run. |

Two first guesses were wrong.

- With a prompt of 20 KB, next to no churn and minimal events, four cores served 139 Go turns a second, and the anchor and the users took 80% of their two cores. Turns now have the prompt and churn of `workloads/one-executor.json`, and events have all of OpenAI's fields.
- All 1,800 users greeted their agents at once, and 622 were reset. An anchor keeps 1,024 connections that have sent no request, and drops the oldest, which is the likely cause. Greetings are now 2 ms apart.

## Before admission

One executor had four cores of a 32-core VM whose other cores were busy. Each step took 12 s, and each sweep ran once. A cell has good turns a second, and the p99 delay in ms.

| Offered, of 90 for Go and 22 for Python | Go, HTTP | Go, WebSockets | Python, HTTP | Python, WebSockets |
|---|---|---|---|---|
| 25% | 21; 24 | 24; 28 | 5.7; 24 | 4.6; 19 |
| 50% | 47; 42 | 48; 40 | 13; 110 | 10; 105 |
| 70% | 61; 100 | 63; 145 | 15; 105 | 17; 331 |
| 85% | 77; 479 | 81; 724 | 20; 251 | 19; 302 |
| 100% | 90; 1,380 | 88; 1,096 | 23; 363 | 21; 380 |
| 120% | **96**; 2,630 | **100**; 1,820 | **25**; 251 | **24**; 1,445 |
| 150% | 76; 3,311 | 98; 2,188 | 21; 2,754 | 14; 3,020 |
| 200% | 0; 5,248 | 0.2; 4,571 | 3.7; 5,248 | 4.5; 5,248 |

At the best goodput, Go's p99 is already about 2 s, and it passes 250 ms between 63% and 80% of that. So 80% of the capacity with a p99 of 250 ms is more than the old build managed at any load.
The old load passed 1 at about two thirds of the best goodput.

## The whole table

This is the build with [a queue for guests](a-queue-for-guests.md), before the pacer counted other processes, against `b7b7bdf6`. Up to five rigs ran side by side on a 32-core VM that did nothing else, each on cores of its own.
They slowed each other: the old build's best was 105 Go turns a second, and at least 138 on the development machine. Go had 2,400 programs and Python 800. **Everything ran once.**

| | Go, HTTP | Go, WebSockets | Python, HTTP | Python, WebSockets | Aim |
|---|---|---|---|---|---|
| Capacity: the best goodput of either build, turns a second | 105 | 100 | 23 | 33 | |
| Good turns at twice that, for five minutes | **77%** | **65%** | 104% | **68%** | 80% |
| Tokens' delay at p99 meanwhile, ms | **275** | **794** | **398** | **1,450** | 250 |
| Both, leaving out the minutes of a stall of 38 s | 89%; 200 to 229 | 80%; **263 to 302** | 118%; **288 to 316** | 86%; **302 to 331** | |
| The slowest 503 in the sweep, s | 4.2 | 4.2 | 4.0 | 4.0 | 5 |
| Back to normal after a spike, s | **22** | **over 25** | **23** | **over 25** | 10 |
| A quiet app's p99 beside one that floods, ms | 55 | 115 | 40 | 79 | 250 |

**The stall.** Each of the four long runs had one stretch with 503s that took 36 to 39 s. By the order in which they began, it was the same moment in all four clusters, and a fifth rig's generator died.
We think that the VM ran out of memory, since a run on the development machine stalled for 21 s when that did. [Later measurements](bugs/the-overload-benchmark-filled-its-machine.md) bear that out. No run found a wrong, lost or repeated answer, or a refused request that reached its program.

In the sweeps, of 13 s a step, a cell has the good turns of those offered, the p99 in ms, and `driftwood_load`.

| | | | | | | | |
|---|---|---|---|---|---|---|---|
| Go, HTTP, before | 51 of 51; 79 | 85 of 85; 457 | 105 of 113; 1,445 | 37 of 134; 3,467 | 0 of 162; 6,310 | 0 of 200; 17,378 | 0 of 287; 28,840 |
| Go, HTTP, after | 52 of 52; 145; 0.85 | 69 of 81; 331; 1.11 | 63 of 109; 288; 1.71 | 61 of 131; 316; 2.29 | 61 of 160; 275; 2.46 | 61 of 190; 251; 2.79 | 75 of 292; 209; 2.99 |
| Go, WebSockets, before | 54 of 54; 110 | 85 of 86; 457 | 100 of 107; 1,000 | 20 of 133; 3,981 | 0 of 157; 7,586 | 0 of 197; 14,454 | 0 of 283; 21,878 |
| Go, WebSockets, after | 54 of 54; 69; 0.80 | 83 of 83; 182; 0.95 | 84 of 106; 174; 1.19 | 81 of 132; 219; 1.39 | 89 of 161; 251; 1.50 | 90 of 191; 209; 1.48 | 92 of 287; 219; 1.62 |
| Python, HTTP, before | 16 of 16; 832 | 23 of 26; 1,660 | 20 of 33; 2,754 | 5 of 41; 5,754 | 0 of 49; 9,120 | 0 of 59; 18,197 | 0 of 87; 22,909 |
| Python, HTTP, after | 17 of 17; 275; 0.91 | 18 of 25; 550; 1.31 | 21 of 33; 417; 1.74 | 22 of 42; 331; 2.02 | 20 of 46; 380; 2.40 | 22 of 61; 331; 2.82 | 22 of 91; 347; 3.22 |
| Python, WebSockets, before | 16 of 16; 58 | 24 of 27; 1,738 | 27 of 33; 2,399 | 25 of 44; 3,311 | 11 of 50; 5,495 | 1 of 62; 6,918 | 0 of 89; 12,589 |
| Python, WebSockets, after | 15 of 15; 166; 0.84 | 22 of 25; 288; 1.07 | 25 of 35; 263; 1.26 | 24 of 43; 316; 1.52 | 25 of 50; 302; 1.63 | 28 of 59; 263; 1.56 | 33 of 88; 229; 1.64 |

- The load rises with every step over HTTP. Over WebSockets it levels off near 1.5, and dips twice. It passes 1 between 50 and 77% of the capacity for Go over HTTP, by 76% for Python over WebSockets, and beyond 72% and 83% for the other two.
- **Go over HTTP refused 11 tries a second at 77% of the capacity.** The old build's best comes with a p99 of 1 to 2.4 s, and admission gives those turns up: the new build's best in a sweep is lower in three of the four.
- **A spike takes over 20 s to clear.** Refused users retry for up to 15 s, and at 70% of that capacity little room is left for them. Over WebSockets, the spike's messages cannot be refused, and must all be served.

| Other scenarios | Result | Aim |
|---|---|---|
| One of three executors is lost at 65%, Go over HTTP | The longest silence was **3.9 s**, and the slowest 503 took **5.9 s**. Heirs' loads were within 7%. | 2 s; a fifth |
| It returns empty | In the fourth 10 s its cores were as busy as the others'. | 30 s |
| A second executor joins, Go over WebSockets and Python over HTTP | In the fourth 10 s the cores' use was within 1% and 6%, and 97% and 100% of turns were good. | 30 s |
| The review's storm, on executors of one core | The quiet app's p99 was **794 ms** beside 1,500 starts, and **2.2 and 2.6 s** beside as many wakes. No woken user waited over 6 s. | 250 ms |

In a storm, restores run at the weight of a preferred guest, and many at once. The next thing to try is a bound on the wakes that are under way for an app that yields, since [charging them to the load failed](a-queue-for-guests.md#other-apps).

## The table for the release

*This build's tighter admission [was taken back](tuning-admission.md#what-was-taken-back) before the release. [Go's later figures](gos-capacity.md#the-table) are higher.*

This is the build with [the changes for 0.5.0](tuning-admission.md), against `b7b7bdf6`, both without LTO, from `python3 -m overload.table`. Four rigs ran side by side, with 1,600 Go programs or 500 Python ones, which is what fits in memory.
The builds took turns for three sweeps of five steps of 16 s, and each round had other steps. The plot has the third. All else ran once.
The host took cores away: the VM waited 103, 120 and 42 s for them in the old build's runs, and 371, 275 and 24 s in the new one's, which were two to four times as long. The third round is the fairest, and Go's loss shows there too.

| | Go, HTTP | Go, WebSockets | Python, HTTP | Python, WebSockets | Aim |
|---|---|---|---|---|---|
| Best goodput of `b7b7bdf6` in three sweeps, turns a second | 107, 116, 117 | 114, 107, 123 | 26, 21, 23 | 25, 22, 28 | |
| Its p99 delay there, s | 0.8 to 1.7 | 1.5 to 2.6 | 1.0 to 2.9 | 2.5 to 3.0 | |
| Best goodput now | **57, 79, 74** | **54, 74, 74** | 18, 26, 23 | 19, 26, 27 | No lower |
| Good turns for five minutes at twice the best of either build, as a share of that | **62%** | **70%** | 100% | 118% | 80% |
| Tokens' delay at p99 meanwhile, ms | 166 | 158 | 191 | 166 | 250 |
| The slowest 503 meanwhile, s | **5.5** | 4.0 | 4.95 | 4.7 | 5 |
| Back to normal after a spike, s | **over 25** | **over 25** | **over 25** | **over 25** | 10 |

No run stalled, and none had a wrong, lost or repeated answer. Against the new build's own best, Go's good turns at twice the load are 92% and 116%. We do not know why one 503 took 5.5 s.

| Other aims | Result |
|---|---|
| No refusal below 80% of the capacity | Met against each sweep's own best, where steps that low were run. **Missed for Go against the old build's:** 22 tries a second were refused at 70% of that. |
| `driftwood_load` passes 1 within a fifth of the capacity | It was 0.84 to 1.00 at steps with no refusal, and 1.01 to 1.42 at the first with any. Over HTTP it rose with every step. **Over WebSockets it levels off near 1.4, and dips.** |
| One of three executors is lost, Go over HTTP | The longest silence was 1.1 s, 99% of turns were good, and the heirs' loads were within 1%. The 112 turns a second were 65% of three times the first sweep's best, and only half of three times the others'. |
| It returns empty | In the fourth 10 s, the cores' use was within 3%. |
| A second executor joins, Python over HTTP | Within 7% in the fourth 10 s, and all turns were good from the second. |
| A quiet app beside a flood, Python over HTTP | 76 ms, and all its turns were good. The flood's own p99 was 661 ms. |
| Speech, alarms, webhooks and children | The three overload scenarios of the simulation's `seeds` pass. |
| The cause in `status` | The controller's `tests/pressure.rs` has cores, memory, the journal and both limits of an anchor. Of the last three, only the journal was tried on a real cluster. |

### The review's scripts

These ran once each on c3219adc6, **before** the changes for 0.5.0, on six reserved cores of a machine with a load of 250 to 450. Each guessed its own capacity.

| Script | Verdict |
|---|---|
| `overload_leaves…` | Held, with 91%. The p99 was 2.2 s. |
| `overload_outlasts…` | Held, with 84%. |
| `a_third…` | Held, with 79%. |
| `slow_journal…` | Held, since `status` named the journal. A third of the turns were good at most. |
| `new_executor…` | **Broken,** at just under the 95% that it asks for. The steps before and after had 100%. |
| `storm_of_starts…` | **Broken.** The quiet app's p99 was 871 ms beside starts, and 437 and 1,148 ms beside wakes. |
| `one_team…` | No verdict. Twice it outlasted the six minutes for which we had the cores. |
