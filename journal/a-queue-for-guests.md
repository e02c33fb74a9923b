# A queue for guests

2027-01-10

*The queue has since got [six places for each core, and the load is 1 at 135 ms](gos-capacity.md#what-was-changed).*

## The problem

With [turns admitted](admitting-turns.md), five minutes at twice the capacity gave a steady 67% of it in good turns, with a p99 of 871 ms. That was the Go harness over HTTP, against a capacity of 96, beside other work.
It also refused turns at 70% of the capacity, so a spike never counted as over. The aims are 80%, 250 ms, and no refusal below 80%. A lower threshold gives a shorter tail and fewer turns, so no threshold could meet both.

## Where the tail came from

These ran with admission off, on one executor of four reserved cores with 1,400 Go agents, while the machine's other cores were busy. Each cell is one step of 9 or 10 s in a running cluster.
"Long" is the mean of the waits for a core with each weighted by its length.

| Turns a second | Woken at once | p50, ms | p99, ms | Mean wait | Long wait |
|---|---|---|---|---|---|
| 85 | all | 23, 22 | 105, 76 | 11, 9 | 31, 20 |
| 85 | 32, 16, 8 | 32, 48, 58 | 115, 145, 166 | 31, 58, 81 | 42, 69, 93 |
| 100 | all | 44 | 575 | 20 | 122 |
| 100 | **24** | 48 | **166** | 54 | 68 |
| 120 | all | 100 | 1,318 | 17 | 189 |
| 120 | 48 | 115 | 1,047 | 50 | 161 |
| 120 | **24** | 83 | **347** | 98 | 119 |
| 135 | all | 126 | 794 | 19 | 149 |
| 135 | 48 | 115 | 794 | 49 | 92 |
| 135 | **24** | 138 | **380** | 124 | 151 |
| 150 | all | 219 | 1,514 | 42 | 196 |
| 150 | 24 | 275 | 1,585 | 185 | 235 |

**The mean wait was blind.** It stayed near 20 ms while the p99 went from 575 to 1,318. A guest that has waited 300 ms [gets more weight](bugs/workers-starved-behind-their-io-thread.md), runs at every tick, and so supplies most of the waits that are counted.
The long wait follows the p99, so the load now uses it.

**The kernel's order makes the tail.** With 40 runnable guests on a core, each millisecond that one needs beyond its share costs it 40. No priority helped, at 85 turns a second:

| | p99, ms |
|---|---|
| As it was, before and after | 105, 76 |
| No more weight for starved guests | 151, and 1,380 against 1,318 at 120 |
| Five times the ration of [favour](a-busy-survivor.md#a-fair-scheduler-is-unfair-to-a-collection) | 110. No guest had used its ration up. |
| That, and favour for 200 ms after a computation, while the kernel collects its debt | 174 |
| Guests and jobs at a niceness of 19, so that favour weighs 68 times as much | 398 |
| Jobs at 19 | 115 |

## The queue

First come, first served gives all the same wait, and the kernel has no such class for the unprivileged. So the executor keeps the order itself. It wakes five guests for each core, and keeps the others' events until one has answered.
A guest that computes goes on without a place, among few others.

- It is used from a load of 0.87. Below that it doubles the median and gains nothing.
- A user's input never waits in it, since speech is known by its pace. Nor does any other command, and each takes the events before it along.
- A guest that has not answered for 50 to 100 ms loses its place, so those that wait for pages hold nobody up for long.

With fewer places, captures and wakes get more of the cores. With admission on and 2,400 agents, 8, 12, 16 and 24 places on four cores gave 58, 67, 80 and 79 good turns a second. Each is the mean of one or two steps, which differ by a fifth.
Python lost no turns with fewer, and its p99 was 132, 162, 166 and 256 ms. 20 lies between the two.

The load is 1 at a long wait of 120 ms, since 100 ms gave only 100 to 105 turns a second where the last release had 138. Under overload the p99 was two to three times the long wait, for Go and for Python alike: 191 and 219 ms at 88, 200 and 275 at 100, and for Python 158 at 53 and 251 at 79.

## Other apps

While cores are short, an app with under three quarters of an equal share of the busy guests is *preferred*. Its guests skip the queue, and get the weight of a starved guest.
One with over five quarters *yields*: its guests get no weight for being starved, and a third of the usual favour. Only lowering the heavy app's weight would need no privilege, but its restores would still outweigh the others' guests.

**Judging apps by the cores that they use failed.** On executors of one core, a quiet app's p99 was still 2.6 s beside 90 guests that computed, and 2.8 s beside 300 answers.
By our reading, it used over half a core whenever it caught up, and so lost its preference for 2 s. And the heavy app's guests had all been starved, and weighed as much as it did.

**Charging a wake 40 ms of the load failed.** With 2,400 agents, of which many sleep, an executor served 28 of 80 turns a second. The waits show a wake's cost anyway, so the charge counted it twice, and a steady charge of 6% is as much as 30 ms of wait.
A wake now counts only towards its app's share. Before, an app that did little but wake passed for a modest one, and never waited.

Both losing designs are in the commit *Prefer the guests of apps that use little, and charge for wakes*.

## A slow journal

Admission stopped while commits took 500 ms, and one quick commit then let the whole line in. Once commits have been slow for 3 s, the turns are now limited to seven tenths of those that were under way when that began.
The limit is back after 7 s and gone after 20, unless commits are slow again. One hiccup or an outage sets none. In the state machine's test, a journal that carries two thirds of the turns stays over three quarters full, and under a second behind.
