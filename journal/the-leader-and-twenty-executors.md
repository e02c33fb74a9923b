# The leader and twenty executors

2027-01-10

**The aim is missed.** Losing the leader and a rack, with 100,000 programs on 300 executors, should stall users for 0.8 s at most. With a rack of the same size in a smaller cluster, the worst stall was 1.55 to 1.77 s.
The full size was not run, since it needs 32 cores to itself. Its last figure is [1.2 to 1.4 s](control-plane-at-full-size.md#a-million-and-300-executors-at-their-full-sizes), from an older build.
On real machines under [the full load](the-full-load.md), with 300 executors and 40,000 busy programs, the verdict came after 0.83 s, the commits after 1.14 to 1.36, and the last victim was live after 4.1.

## The run

    cd benchmarks
    sudo python3 -m sleepers .. --programs 4000 --awake 180 --executors 60 --racks 3 --anchors 4 --rest store --store files --grow --large 0 --wakes 0 --calm 3

It was a release build with [the new queue of lists](bugs/a-full-fleet-evicts-itself.md), on six cores of a machine whose others had a load of 280 to 400. Of the six, 2.6 were in use before a loss.
Each loss stops the leader, 20 executors and an anchor without users. The victims gather on the survivors, so each loss has more.

| Median and last, ms from the loss | 60 victims | 97 | 150 | The least for the step |
|---|---|---|---|---|
| Elected | 477 | 509 | 483 | 500, the lease |
| Evicted | 527 | 559 | 613 | A round trip |
| Sealed | 863; 932 | 867; 937 | 806; 840 | 20, as for one log |
| Committed | 888; 972 | 919; 974 | 843; 877 | 10 |
| Reading the log took | 296; 563 | 174; 339 | 78; 401 | A few round trips |
| Waiting for anchors took | **251; 254** | **251; 256** | **251; 255** | A round trip |
| A user's stall | 1,483; 1,768 | 1,373; 1,584 | 1,236; 1,551 | About 550 |

A development build with 540 users had 5.7 of the six cores in use before the loss, and stalled them for 4.3 to 4.7 s at worst. So the seals and the reads here also wait for cores.

## What stands in the way

1. **The lease, 0.5 s.** It leaves 0.3 s for all the rest. [A shorter one](a-racks-commit.md#not-tried) is still not tried. A leader that is short of CPU [already loses this one](bugs/a-full-fleet-evicts-itself.md#the-api-shared-the-leaders-threads).
2. **The lost anchor, 0.25 s for every victim.** We had not known this. A new leader cannot tell which programs an anchor has served until that says so, and a dead one never does. So it is a possible [witness](witnesses.md) of all, and each restore waits out `AGREEMENT_TIMEOUT` for it.
   The leader could leave out anchors that have not connected, but one that reaches only executors is just [what the wait is for](bugs/successor-served-before-a-witness-was-heard.md). We kept the check.
   Two ways would keep it and lose the wait, and neither was built. Followers could be told the witnesses too. Or an heir could ping the witnesses as its restore begins, and count the 250 ms from then.
3. **Twenty seals, 0.2 to 0.35 s,** as on [real machines](losing-a-full-rack-again.md). See below.
4. **Heirs' first reading of the log, 0.1 to 0.3 s,** since [a new leader's head start does little](losing-a-full-rack-again.md#what-the-runs-showed).

## An attempt at the seals, which gained nothing

We thought that the seals queued in their one session with the metadata nodes. By the code, each makes about twenty requests there, of which four or more are syncs.
The commit "Try fewer requests to the metadata nodes in a seal" has two variants, and a program that seals idle logs at once. They took turns against three metadata nodes and three journal nodes on four cores, with files in memory.

| ms for 20 seals, in five rounds | | Median |
|---|---|---|
| As it is | 220, 469, 115, 133, 104 | 133 |
| The journal nodes' boots in one request, not three | 188, 185, 436, 111, 101 | 185 |
| That, and no sync at all, which is unsafe and bounds what sharing them could gain | 182, 131, 119, 200, 82 | 131 |

One seal alone mostly took 16 to 38 ms. **Neither variant gained as much as the rounds differ,** so both were reverted. All three took half as long in the last round as in the first, which suggests that the JVMs' cold code matters more than the number of requests.
Journal nodes are warmed up for reads and fences, but nothing rehearses twenty seals at once. That is the next thing to try.
