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

## What has not been run

[The sweep with admission](admitting-turns.md#before-and-after) ran only for Go over HTTP. The modes `twice`, `spike`, `flood` and `loss` have no figures from quiet cores yet.
