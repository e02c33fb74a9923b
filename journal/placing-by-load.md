# Placing by load

2027-01-10

## The problem

An independent review under stress followed the advice of `status`, and doubled an overloaded cluster. Good turns went from 8% to 7, 38, 84, 93 and 99%, in steps of 20 s, and moves stopped with one executor 97% busy and the other 27%.
In another run, one of two survivors inherited all 200 programs of a lost executor.

- Shedding went in rounds, each of which waited 1.5 s for a measurement, and the placer lets four moves go to one executor at a time. So it moved under three programs a second.
- A receiver had to have been calm for 5 s, which the moves and the seeding of its standbys kept undoing.
- An heir was chosen by whether it lagged just then, which is the same for every program of one failover.

## The rules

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

## What it cannot do

One program that needs far more than the others is found only by moving programs until it has gone. An executor under a load of 1 gives nothing away, however idle the others are, beyond the slow evening out of their numbers.
