# Placing by load

2027-01-10

## The problem

An independent review under stress followed the advice of `status`, and doubled an overloaded cluster. Good turns went from 8% to 7, 38, 84, 93 and 99%, in steps of 20 s, and moves stopped with one executor 97% busy and the other 27%.
In another run, one of two survivors inherited all 200 programs of a lost executor.

- Shedding went in rounds, each of which waited 1.5 s for a measurement, and the placer lets four moves go to one executor at a time. So it moved under three programs a second.
- A receiver had to have been calm for 5 s, which the moves and the seeding of its standbys kept undoing.
- An heir was chosen by whether it lagged just then, which is the same for every program of one failover.

## The rules

These were the first rules. [Later ones](#near-the-limit-newcomers-and-starts) changed the thresholds.

**Sharing.** The leader keeps each executor's mean [load](one-measure-of-pressure.md) over 5 s. One that has been over 1 for 5 s gives programs to the executor with the least load, while that stays under 0.9 and 0.1 below its own.
A move counts at both ends once it is granted, so the next begins as soon as one of the four places is free. The giver goes on until it has had no move to make for 10 s. As before, a program is moved for CPU once in ten minutes at most.

**Heirs.** Among standbys that are equally ready and healthy, the one with less load inherits, and each program that it has been given since it measured counts. Loads under 0.8 count as equal, so that the first standby, which has less to replay, still inherits in a cluster with room.

| Rejected on paper | |
|---|---|
| Move the programs that used most in the last 2 s | Those are the ones that are in a turn. A move stalls their users, and their next turn is no dearer than any other's. |
| Even out loads at all times | On small executors, chance alone makes differences of 0.2. Users would pay for moves that gain nothing. |
| Charge an heir the mean of all programs, sleepers too | With ten sleepers for each program that is awake, the charge is a tenth of the truth, and one heir again gets everything. Too high a charge only splits them evenly. |

The first version divided the giver's expected demand by its last count of programs. The first fell with each move and the second did not, so each move seemed cheaper than the last. In the state machine, a new executor
took 113 of 200 programs, and in a worse overload 79 where 60 fitted. The price of a program now comes from measurements alone.

One test changed. A lone program that overloads any executor used to be moved once, and now is not moved at all.

## What was measured

Each ran once, in a build with debug assertions, **while compilers took about half of the same cores.**

An executor of two cores carried 400 agents past its capacity, and a second joined. That had 107 programs after 20 s, and paused there with its own load near the limit, since the compilers left it little. It had 177 after 60 s.
Good turns were 70, 100 and 100%, in steps of 20 s. They had been 95% before it joined, so the overload was milder than the review's, and the first moves and the seeding cost some turns.

One of three executors was lost at 13 turns a second, which was already past what the compilers left. Its heirs ended with 287 and 313 programs. They were far past their capacity, and next to no turn was good, which only the admission of turns can mend.
When it returned, it took 70 programs in 20 s and 112 in 60 s. But one survivor had given 87 and the other 25, since givers were served in a fixed order and the first filled every place. The fullest now goes first.

With [59 guests computing on one executor's core](bugs/busy-executor-beside-an-idle-one.md), 23 programs moved, and a neighbour's request of 0.9 s took 19 s. It had taken 14 s for one of 0.7 s under the old rule, on another day.

## Near the limit, newcomers, and starts

With turns admitted, an executor's load stays near 1 however much it is offered, and a rule that waits for a lasting load over 1 comes late. The overload benchmark also showed how slow the moves were.
An overloaded executor of two cores with 1,600 Go agents gave a new one 93, 167, 219 and 263 of them, in steps of 10 s. That is four at a time, and over half a second for each, most of it spent waiting for the giver.

- An executor gives once it has been over 0.8 for 5 s and another has under nine tenths of its load. For a minute after one has joined, all that are over 0.25 give to it. They stop within a twentieth.
- A taker with cores to spare has 16 moves under way, and any other four.
- New programs avoid executors over 0.8.
- The scrub slows to a tenth of its pace between a load of 0.8 and 1.

| What failed | |
|---|---|
| Filling a taker only to 0.9, and then to 1 | The load is far from proportional to traffic: 0.9 is about 60% of the Go harness's capacity. With 1 as the bound, moves stopped with the giver at 1.69 and the taker at 1.02. It is now 1.1. |
| Adding a move to the mean load once | The mean decayed towards a measurement that lacked the move, so with 16 at once a third executor took 76 of 200 programs in the state machine. A move now also counts in the measurements, fading over 1.5 s. |
| Every executor is new for a minute | So all were, in a new cluster or under a new leader, and a burst of 4 s moved 15 of 30 programs. Those that came together are not new. |

One run had two executors of four cores, 400 Python agents and 35 turns a second, with an early build of the admission and the bound at 1. The newcomer's cores were 92% busy in its first 10 s, and the giver's 98%.
Good turns went from 8 a second to 18, 27, 28 and 27, in steps of 10 s.

**Starts.** The review's 1,500 starts took another app's p99 from 26 ms to 1.9 s. A limit on starts under way would not help, since a program is live before its start-up code has run, and the load shows a storm only a second later. So the leader paces them.
At 20 ms of a core for each, 900 starts took 6.7 s on three cores, and the other app's p99 was still 1.3 s. Other processes took 42% of those cores, and a worker that starts outranks one that streams.
The pace is now 40 ms of the cores that the executor can get, and four times that when it is full. **That has not been measured.** In the same run 197 tries got a 503 with `Retry-After`.

## What it cannot do

One program that needs far more than the others is found only by moving programs until it has gone. An executor under a load of 0.8 gives only to a newcomer, beyond the slow evening out of their numbers.
Only programs that are awake move for load, so sleepers that wake later make the loads uneven again.
