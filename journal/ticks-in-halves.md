# Where the milliseconds go at density, and ticks in halves

2027-01-10. It follows [the event's path against b7b7bdf6](the-event-path-against-b7b7bdf6.md).

**The problem.** With 399 Go agents on 32 cores, an event is 15 to 19 ms late at the median, and the aim is 5. The tick stays at 12 ms although many cores are idle.

**The method.** The commit *Try ticks in cohorts, fewer uploads at once and earlier helpers, behind switches* has every variant and the script, `benchmarks/cost/turns.sh`. One cluster was switched between them as it ran, with a window of 3 s for each.
That was `full-executors` with 399 programs of 10 to 30 MB and replicated stores, on a quiet 32-core EPYC VM with one disk, three times. A cell lists all three. The lab checked every event, and every run passed.

## The tick stays long because every shorter one is slower

| Tick | µs an event | Of that, guests | Idle cores, % | p50, ms | p99, ms | From the anchor's read until the output is back, mean ms | Of that, the commit |
|---|---|---|---|---|---|---|---|
| None | 283, 285, 286 | 157 to 171 | 16 to 18 | 20.5, 17.3, 16.3 | 51, 37, 33 | 17.0, 13.0, 11.9 | 4.8, 4.0, 3.7 |
| 4 ms | 285, 285, 287 | 170 to 173 | 18 to 19 | 19.7, 19.2, 18.4 | 43, 40, 43 | 14.9, 14.4, 13.8 | 4.0, 3.9, 3.6 |
| 8 ms | 258, 250, 255 | 149 to 152 | 24 to 26 | 19.2, 15.2, 15.6 | 36, 29, 29 | 12.8, 10.0, 10.4 | 3.4, 2.4, 2.9 |
| 12 ms | 240, 207, 204 | 118 to 129 | 28 to 36 | 17.8, 15.1, 20.5 | 32, 24, 36 | 9.8, 7.9, 13.0 | 2.9, 1.9, 6.5 |
| 12 ms, 36 s later | 245, 242, 212 | 114 to 125 | 29 to 36 | 16.1, 15.6, 14.6 | 27, 25, 23 | 9.1, 8.4, 7.7 | 2.2, 2.0, 1.9 |

**A third of the cores are idle, and not half, and the long tick is what leaves them so.** These agents make 80,000 events a second. With no tick each event wakes its worker, so the nodes take 23 cores and the lab 3.
Every thread on the path then waits for a core, the bookies' too: the same commit takes twice as long. The pacer is right to stay where it is.

Of a median of 15 ms, 6 are the wait for the tick and 2 the commit. About 6 are the rest of the way from the anchor and back, and the last is the anchor's writes and the lab. The model server's own lateness is 0.5 to 0.7.
Those 6 ms are one burst: an executor's 133 guests need about 38 ms of CPU at each tick, and the entry waits for them or for 3 ms.

## What was tried

Each row changes one thing at the 12 ms tick. Holders merge every 30 s, all at about the same time here, and a window that met those merges has a commit of 6 ms or more.

| | µs an event | Entries a second | p50, ms | p99, ms | There and back, ms | Commit, ms | |
|---|---|---|---|---|---|---|---|
| As it was: the last two rows above | 204 to 245 | 765 to 826 | 14.6 to 20.5 | 23 to 36 | 7.7 to 13.0 | 1.9 to 6.5 | |
| **Half of the programs every 6 ms** | 234, 201, 200 | 933 to 967 | **14.8, 12.7, 12.6** | 30, 23, 23 | 7.2, 5.6, 5.5 | 2.5, 2.0, 2.0 | Kept |
| A quarter every 3 ms | 238, 221, 230 | 1,293 to 1,353 | 13.8, 11.8, 12.7 | 29, 22, 24 | 6.3, 5.4, 5.8 | 2.3, 1.7, 1.9 | Under 1 ms more, for 6 to 10 µs in I/O threads and the journal |
| A sixth every 2 ms, and entries after 1.5 | 293, 260, 252 | 982 to 1,213 | 28.0, 20.0, 18.6 | 64, 38, 46 | 17.4, 11.4, 11.1 | 7.6, 6.6, 6.6 | It met the merges each time, so it shows nothing |
| A quarter every 2 ms, which is a tick of 8 | 256, 251, 249 | 1,312 to 1,468 | 15.4, 15.6, 13.8 | 30, 30, 27 | 10.5, 10.4, 9.1 | 2.7, 2.8, 2.5 | Slower than halves, and dearer |
| Helper threads woken after 12 tasks, and not 64 | 223, 215, 206 | 794 to 829 | 19.5, 15.7, 18.8 | 39, 25, 41 | 12.2, 10.7, 13.7 | 6.2, 2.5, 5.9 | No gain |
| The same with no tick | 297, 291, 293 | 1,002 to 1,072 | 18.8, 16.6, 16.3 | 49, 37, 37 | 15.1, 13.2, 12.6 | 4.2, 3.8, 3.7 | No gain |
| Each worker bound to one of its executor's eight cores | Guests 96, 107, 107 | 615 to 832 | 31.1, 23.6, 23.2 | 133, 123, 66 | 38.8, 17.7, 18.7 | 6.4, 3.4, 3.6 | It met merges too. See [workers that wake one another](steps-that-were-left.md#workers-that-wake-one-another) |

**A wrong guess** was that events queue behind the one I/O thread and the anchor's one thread when there is no tick. Earlier helpers would have relieved both, and changed nothing.

## The design

`anchor/src/switchboard/crowd.rs`. A link whose last tick found 32 streams or more, at a period of 12 ms or more, ticks twice as often. Each of those ticks is for half of the programs, by a hash of their ids.
A program is woken as often as before, and no event waits longer than its period. No message changed. The prototype halved every link, whatever it carried.

| Other designs | Why not |
|---|---|
| Every other link ticks half a period later | It needs no more timers, and would help [thin links](thin-links.md), which never have a crowd. But it does nothing with one anchor, and was not measured. It is the next step for a fleet with dozens of anchors. |
| Halves for every link | With few streams the second tick costs an entry, and there is no burst to shorten. |

## What stands in the way of 5 ms

The wait for a 12 ms tick is 6 ms by itself. A tick of 4 ms or none costs 285 µs an event, which is 1.45 times native where the aim is 1.2, and it needs more than these 32 cores to be quick.
So the two aims exclude each other, until a worker's wake-up is cheaper. Only [many programs on one thread](many-programs-on-one-thread.md) has done that, and it gives up their isolation.
