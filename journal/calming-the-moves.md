# Calming the moves

2027-01-10

## The problem

[At the full load](the-full-load-with-default-settings.md), the calm fleet made 65 moves a second, and undid most. A host takes a third of a machine for some seconds, its executor's load jumps from 0.5 to 1, and it gave programs away until no other executor had under 95% of its load.
Among 300 there always is one, so it gave half. Each went to the emptiest executor, which read the store and the owner's log for it: 19 MB of journal a move, in front of the reads of a failover.

The aim was under 10 moves a second, with no turn waiting for over 3 s. **In a model of that fleet, moves fell from 78 a second to 26, so the aim is missed.** But nearly all now go to a standby: those that do not fell from 74 a second to 0.1.

## The model

It is `controller/src/cluster/tests/churn.rs`, and drives the real state machine with 300 executors and 39,900 programs, for 190 s.

- Two executors share a machine. Eleven machines in twelve lose 2 to 15% of their time, and the twelfth 35 to 55%.
- Every 150 s on average, a machine loses 15 to 35% more, for 10 s on average. Over 65%, its executors fall silent about twice a minute.
- The load is 0.5 on the usual machine, and doubles where a third more is taken. Over 1, turns queue.
- A move takes 0.8 s, and three times as long on the slowest machines.

**It is fitted to one number.** A first version with trouble every 40 s made 230 moves a second with the old rules, so troubles were made rarer until it came near 65. Its waits are too good: the old rules' longest is 3 to 5 s in it, and was 10.8 s on the fleet.
We do not know how much of the stolen time shows as pauses of the heartbeat's thread, so that is varied. The count begins as the slow machines become slow, so it includes unloading them once, as the fleet's did.

| Seed; pauses that show; calm between troubles | Moves a second | To no standby | Longest wait, s | Longest over a load of 1, s | Programs' seconds with a wait over 1 s | Evictions |
|---|---|---|---|---|---|---|
| 1; 60%; 150 s | 78 → **26** | 74 → **0.1** | 3.0 → 1.9 | 9 → **16** | 0.20 → 0.30% | 25 → 26 |
| 2; 30%; 150 s | 66 → 25 | 63 → 0.0 | 4.3 → **3.1** | 8 → 16 | 0.24 → 0.30% | 6 → 6 |
| 3; 100%; 150 s | 58 → 25 | 55 → 4.8 | 5.1 → 1.8 | 9 → 16 | 0.30 → 0.31% | 35 → **51** |
| 4; 60%; 40 s | 195 → 74 | 186 → 1.3 | 3.1 → 2.7 | 14 → 16 | 0.52 → **0.88%** | 47 → 47 |

The rules were tuned on the first row. The price is that executors stay longer at a load near 1, and that more turns wait for a second.

## The rules

| An executor that | Gives | To |
|---|---|---|
| has turns that have waited for 1 s, or has been over 1 for 5 s | until its load is 0.9 | its programs' standbys, and to any executor once those are over 0.75 |
| has been over 0.8 for 15 s | until it is 0.75 | its programs' standbys |
| loses 30% of its time for 5 s, where it was 10% | a tenth at a time, as before | executors with time to spare |

While turns wait, it goes by its latest load, which the mean lags behind. Otherwise it goes by the lower of the two, so that it stops when the trouble does. An executor that has just joined still gets its share.

## What each gains

Each row leaves one rule out of a version that always gave down to 0.9, in the first row's model.

| | Moves a second | To no standby | Longest wait, s |
|---|---|---|---|
| All rules | 20.5 | 0.1 | 1.9 |
| Giving until loads are even, as before | **45.8** | 7.4 | 1.9 |
| Giving to the emptiest executor | 18.5 | **18.6** | 1.9 |
| Shedding from pauses of 10% | **29.6** | **10.2** | 1.9 |
| Not minding turns that wait | 15.0 | 0.2 | **5.2** |
| Giving after 5 s over 0.8 | 20.5 | 0.1 | 1.9 |
| Filling a giver again within a minute | 20.3 | 0.1 | 1.9 |

- **Sparing a giver for a minute gained nothing,** and was taken out again ("Let an executor that was relieved take programs again at once").
- **The 15 s gain nothing at 0.9,** and a little at 0.75. The first plan was to keep the trigger of 5 s and always give down to 0.75. With a wait of 0.5 s as a second trigger, that made 43 moves a second. With 15 s it made 40, and with 30 s 35.
- **Going on to 0.75 costs 5 moves a second,** and shortens no wait. It stays because an executor between 0.8 and 0.9 has no cores for a failover, and slows its background work.

## What stands in the way

Most troubles take the load over 1, so some programs must move or some turns must wait. With half as many executors, and scaled to the whole fleet, a trigger of 1.5 s, a stop at 0.95 and 30 s of patience still made 15 moves a second, and the longest wait was 3.3 s.
We found no setting that met both aims. Since the model's waits are shorter than the fleet's, we kept the side of short waits.

## Slow machines

**Moves had switched off [the eviction of slow executors](slow-executors.md).** That spares an executor with a program that was shed within ten minutes, in case the program is the cause, and moves for load counted too. Now only a program counts whose former owner was evicted for being slow.
A new leader forgets those evictions, so a program that uses up any executor's quota can cost one more executor with each leader.

**An executor that was pausing when it fell silent is now avoided like one that was evicted for being slow.** On the fleet, seven machines were evicted 42 times, and were filled again each time as newcomers.

Both have tests, but **in the first row's model neither changes any figure,** since its slow machines are evicted for their pauses first. The third row's 16 more evictions are probably the first of these at work.

None of this has run on real machines.
