# Quotas of turns

2027-01-10

## The problem

No command could slow an app down: quotas counted programs and memory, and `stop` is final. `quota set APP --turns N` must bound the turns under way over the whole cluster, at once, and the leader must stay off every turn's path.

## Options

Only the last was built. The others lost on paper.

| | |
|---|---|
| Ask the leader for each turn | A round trip for every turn, and no turn at all while no controller leads. |
| N divided by the number of executors | With N = 50 and 300 executors, most get nothing. |
| Send each executor its share as a level, from the counts in its vitals | One executor can hear of its larger share before another has heard of its smaller one, or while that one's turns still run. The limit would hold only on average. |
| **Places that the leader hands on once their last holder has said that they are free** | A turn needs no message. Moving a place takes two round trips and up to two ticks. |

## The rules

The leader counts for each executor the most that it may have: its places, its turns, or what it has been ordered and has not confirmed. It gives out only what is left of N.
Places follow demand, which is turns under way and waiting, and the rest are spread evenly so that a first turn need not wait. Idle places are taken back only when another executor lacks one.
What cannot be divided goes to the executor whose last grant is oldest, so a single place goes round.

Three things would take an app over N, and each has a rule.

- **A program moves in the middle of a turn.** Its old executor would fill the place, while the turn goes on elsewhere. So the place leaves with the program, and the leader withholds it until the program has been live again for 500 ms.
  For that reason orders carry changes, and not totals: a total that crossed the departure would give the place back.
- **An executor is evicted.** All that it held is withheld in the same way.
- **The leader changes.** Places are not saved. A new leader asks every executor, and grants nothing until all have answered and 2 s have passed. Meanwhile executors use what they have.

A parent's call, a timer and a start are never held back. With a quota of 1, a parent that waits for a child of its own app would otherwise wait for ever. Those turns count, so no user's turn begins until the executor is under its share again.

## What it cannot do

- A turn that is between executors for longer than 2 s under a new leader, or 60 s under the old one, is not counted until it arrives.
- A turn that needs no place keeps only its own executor from beginning others, until the leader has taken idle places back from the rest.
- A parent that calls another program of its app by its public URL is a user like any other, and gets a 503 at the limit.
