# Two standbys, and how they are chosen

2027-01-08. This is the leader's side. What holders send each other has its own entry.

## The problem

An independent review reproduced the long stalls of real machines on one, by capping each node's link. Every stall of over 4 s was
a program whose heir had no usable state. Two faults did that: an owner and its standby lost together (up to 10.7 s), and a second loss 2 to 6 s after
the first (4.8 to 7.4 s). The leader made the second worse. It named no standby for 2 s after a failover, and then 640 a second at most. At 100,000 programs a
rack's were without one for 33 s, before a byte had been copied. Each choice looked at every executor.

A program could also have a *candidate*, which downloaded the layers to replace its standby. With that came backlogs, `relieved_at`, failed candidacies, and five constants.

## What was built

| Question | Answer |
|---|---|
| How many | Two while it is awake. One for a sleeper, and for a program that has failed. |
| When | In the commit that gives the program its owner. A standby that is lost is replaced at the next tick. |
| Where | The first in another rack. The second so that the three are in three racks and at least two zones. Nobody takes on more than twice the mean, and [the third rack can wait](reseeding.md). |
| Who inherits | The readier, then the fitter, then the one that has not lagged lately, then the first. |
| How one is replaced | A third is appointed. Once none is still being seeded, the worst goes. |

Readiness is one level, worked out from what the holder reports. `status`, the heir and drains all read it.

**No candidates.** A newcomer that has no room is the worst of three, and goes. One that gets ready makes the old one the worst. A drain is the same: the standby
that is leaving stays until its successor is ready, where it used to be dropped first. One memory is left of the old machinery: for ten minutes, a program does not try the same newcomer again.

**The first standby need not leave the zone.** It gets every draft, and bytes between zones cost money. I also considered preferring the owner's zone for it. With three zones that
leaves a third of the heirs, each with three times the programs, so there is no such preference. A sleeper's only standby does go to another zone.

**A sleeper keeps its second for ten minutes.** Dropping it at once would copy the heap at every turn. Never dropping it costs half as much disk again for every sleeper.
A program that wakes less often than that is still seeded once for each wake. Neither alternative was measured.

**A move makes the old owner a standby,** if it is as well placed as any other. It has the chain, so nothing is copied, and nothing need be verified before its files go.

## Choosing quickly

| Option | Why not |
|---|---|
| Score every executor | 300 scores for each of 2,700 victims, before the commit |
| Look first at the owner's present standbys | After failovers that set grows towards the whole fleet, and an empty executor never gets into it |
| A cached shortlist for each owner | The placer would have state, which every change of fitness makes stale |
| **Walk a ring from the owner, and stop after twelve without a drawback** | |

Only the last was built. "Without a drawback" needs the best that can be had, which follows from the number of racks and zones. Racks so uneven that nobody is without one still cost a whole walk.

With 40,000 programs on 300 executors, choosing a standby for each of a rack's 2,667 took 17, 22 and 31 ms in three runs of `a_rack_of_a_full_size_fleet_…`. That is a
build with `opt-level = 1` on a machine with a load average over 100, so it is an upper bound. The old way was not timed, and neither was a release build.

## What went wrong

- **A standby was appointed and dismissed for ever, with no time passing.** Seed 174 of the leader's storm test hung. The limit is twice the mean, rounded up, and appointing one more standby can raise it.
  So the executor that was over it no longer was, the newcomer was the worst, and it began again. Relief now starts well over the limit, and a newcomer that is dismissed is not tried again for ten minutes, whatever the reason.
- **A drain of one of two executors never ended.** The policy returned "appoint the missing second" for ever, and so never got to "dismiss the one that is leaving". Those are separate steps now.
- **A drain could wait for ever** for a successor, if every executor had standbys without room, or the program had no copy left to seed one from. Both were found by reading.
- **A new leader cut feeds.** It told owners their standbys' addresses before it had heard from those, and nothing told them again (simulation, 1 seed in 100). It now waits until it has.
- **When an owner and its first standby died together, the second began nothing on suspicion.** The first, silent a heartbeat later, had been given the replica. That now moves to the second. And a replica on an executor with no chain
  no longer wins against a standby that is ready. A benchmark's heirs that had done nothing ahead led me to both. Their gain was not measured.
- **The second would have inherited by a race.** When an owner is killed, both standbys report that nobody feeds them. Whoever said so first looked less ready. That report now costs nothing for 2 s. This one was reasoned, and not seen.

## What is left

An executor that joins gets no standbys' duties until some are needed, or it is better placed. A standby that reaches its owner but is slow is replaced only after a minute, though the other is preferred at once.
