# The full load with default settings

2027-01-10

**With its default settings, the fleet carried 40,000 programs at 8.0 million events a second for five minutes, lost a rack, then the leader with another, and broke no promise.** All 60 labs verified every heap.
**Both aims for speed are missed.** The slowest 1% of events took 331 ms, where the aim is 50. A rack's median victim waited 1.7 s and its worst 7.0, where the aim is 1.
One user who was no victim waited 27.7 s for a turn, which is close to a broken promise, and was [a bug](bugs/an-executor-that-moves-had-filled-could-give-nothing.md).

## The questions

[The first time](the-full-load.md), the fleet evicted itself unless its timeouts were changed, ran at the full rate for a minute, and verified the heaps of 5 labs in 60.
Since then [the leader's queue](bugs/a-full-fleet-evicts-itself.md), [anchors' handshakes](bugs/an-anchor-never-finishes-a-fleets-handshakes.md) and [the lab](bugs/a-lab-asks-on-after-its-clock-has-stopped.md) have been mended. Each of the first two showed only with 300 executors, which one machine cannot run.

1. Do 300 executors and 60 anchors that start at once, with the default settings, take 40,000 programs and hold 8 million events a second until every program has stored a checkpoint?
2. What does a rack's loss cost then, and is every promise kept? The aims are a p99 of 50 ms while calm, and a worst stall of 1 s.
3. Last time one user's delay was 25 s and growing, on a slow machine, with rebalancing off. Do moves and admission stop that?
4. If all that goes well: what does it cost to lose the leader with a rack, and then another machine?

The cluster is the same 256 machines, which [were worked out](the-full-load.md#the-questions) to be the fewest that can tell. If the defaults fail, the evidence is saved, and the one setting that it blames is changed for a second try.

## The method

It is [the first time's](the-full-load.md#the-method), with a release build of `78cf51ede` and the fixes of handshakes, without LTO. All nodes started at once, and `status` was green after 21 s.
Programs streamed at a quarter of their pace until all had started. Then answers ran at 1.04 times the workload's pace, which makes up for the gaps between turns. Racks were cut off silently.

| Try | Settings | Course, in seconds from when every lab ran |
|---|---|---|
| 1 | The defaults | The full rate from 50. A rack is cut off at 231, and let back at 300. The leader and another rack at 323, one more machine with two executors at 328. The end at 371. |
| 2 | `--no-rebalance`, from empty disks | The full rate from 50. A rack at 113. The end at 150. |

The second try was not in the plan, as the defaults had not failed. The first had made 65 moves a second, and we wanted to know what those cost and gain. **Each try happened once,** and the two took 513 core-hours.

**What was smaller than the mission.** The guest was the C relay, with heaps of 2 to 5 MB for 50 to 200. Larger ones would have filled the store's disks, which had about a third left after the first rack.
The load was level, so "the peak" is its mean. Users and models were on their anchor's machine, without TLS. Two executors shared each machine, and there were no zones. Nothing here is extrapolated.

## What users saw

| | The defaults | Without rebalancing | Aim |
|---|---|---|---|
| Events and turns checked; broken promises | 2,856 and 2.4 million; none | 1,081 and 0.9 million; none | None |
| Failed turns, reconnections and refusals | None | None | |
| Calm, for 170 and 62 s: events a second | 8.04 million | 8.04 million | 8 million |
| p50; p99; p99.9, ms | 64; **331**; 746 | 58; **409**; 1,146 | A p99 of 50 |
| The longest wait of any kind while calm, s | **10.8** | **25.6** | |
| A rack of 2,803 and 2,709 programs: the median stall; 90%; 99%; the worst, s | 1.68; 2.08; 4.18; **6.97** | 0.79; 0.99; 1.92; **4.74** | 1 at worst |
| The leader and a rack of 2,732 | 1.94; 2.66; 3.89; **4.87** | | 1.5 |
| One more machine, 6 s later | 1.03; 1.99; 5.42; **5.85** | | 1 |
| The longest wait in the whole try, s | **27.7**, for a turn to begin | **27.6**, likewise | Under 30 |
| Evictions that no fault of ours explains | 42 | 3 | |
| Moves | 24,212 | None | |

A stall counts if it was under way at the fault or began within 2 s, so the last machine's includes waits from the fault before it.

## Where the time goes

These are of the first try. Times count from the phase's cause, and the machines' shares are until 90% had finished. The limits are [the first time's estimates](the-full-load.md#where-the-time-goes).

| Phase, and what is counted | Half, s | 90% | Last | Limit | Machines | Computing | Sending | Disk | Waiting: for the host; for work |
|---|---|---|---|---|---|---|---|---|---|
| Starts, by lab | 40 | 47 | 50 | 1.2 | Controllers | 30% | 13% | 0% | 15%; 42% |
| First checkpoints, by program, to about 12 s | 38 | 61 | 86 | 35 | Store, during the starts | 17% | 17% | 3% | 9%; 53% |
| Another one under the full load, for all 40,000 | 136 | 161 | 197 | 180, by design | Store, while calm | 7% | 6% | 1% | 5%; 80% |
| A rack: verdict, by lost executor | 0.56 | 1.25 | 1.26 | 0.25 | Controllers | 16% | 11% | 0% | 19%; 53% |
| Seal | 1.45 | 1.51 | 1.54 | 0.26 | Journal | 25% | 17% | 9% | 6%; 38% |
| Commit | 1.52 | 1.56 | 1.62 | 0.27 | Metadata, without the one that watched | 22% | 8% | 1% | 21%; 47% |
| Restore, by program | 1.72 | 2.00 | 6.98 | 0.30 | Executors | 46% | 13% | 1% | 9%; 30% |
| Standbys again, of 7,290 programs | 12 | 21 | Unknown | 6 | Executors | 45% | 13% | 1% | 10%; 31% |
| Calm | | | | | Executors | 45% | 13% | 1% | 13%; 29% |
| | | | | | Anchors and labs | 35% | 32% | 0% | 10%; 23% |
| | | | | | Journal | 23% | 17% | 9% | 11%; 36% |

The last standby is unknown because moves kept dozens of programs waiting for a new one at all times.

| The other losses: half; the last, s | Verdict | Seal | Commit | Restore, by program |
|---|---|---|---|---|
| The leader and a rack | 0.83; 0.83 | 1.12; 1.18 | 1.23; 1.36 | 1.86; 4.06 |
| One more machine | 0.25; 0.25 | 0.37; 0.39 | 0.48; 0.48 | 0.65; 2.32 |
| A rack, without rebalancing | 0.27; 0.31 | 0.50; 0.52 | 0.58; 0.58 | 0.72; 3.08 |

| An event, when calm | Measured | Limit |
|---|---|---|
| The typical one | 64 ms | 7 ms |
| From the anchor's reading it until its output may leave, mean | 55 ms | |
| Parts of that, on the median machine: a link's round trip; the wait for a core; for the journal | 21; 10; 12 ms | |
| CPU, without the labs' and the tunnels' | 88 µs: executors 34, workers 31, anchors 17, journal 5, the rest 1 | 27 µs |
| The tunnels and the kernel's own threads; the labs | 36 µs; 16 µs | |

**The leader had room.** While calm, 99% of its ticks were at most 60 ms apart. During the starts none were over 150 ms apart, and at most 46 lists were seen waiting.

**Starts** went from 350 a second to 800 and 900, counting each lab's deploy and first greetings. The three controllers together spent 7 ms on one, against 18. Half of that is still handshakes, since each start is a command of its own.
P-256, the handshakes' threads and the API's were not measured apart. What bounds starts now was not found: the controllers were 42% idle, and labs that keep a connection were not tried.

### Why the last were last

| | Cause | How we know |
|---|---|---|
| The slowest events | Slower machines | A program waited 250 ms in 1.4% of its seconds if neither its anchor's nor its executor's machine lost a fifth of that second. If one did, it was 22 to 28%, and if both did, 56%. 13 machines lost over 40% of the whole calm. |
| The longest wait while calm | A slower machine | Its executor's machine lost 55% of the calm, and its executors were evicted eight times in the try. |
| Evictions with no fault | Slower machines | All 42 were on seven machines, which lost 59 to 85% of those seconds. They moved 2,155 programs, and the slowest was live after 4.1 s. None set another off. |
| The first rack's verdict and seal | **Not traced** | Five executors were suspected on time, and evicted 0.8 s late. No seal ended before that. The leader's ticks lost about 0.4 s in those 3 s, and a metadata node's host took 40%. The other two racks did not show it, so rebalancing need not be the reason. |
| That rack's restores | Waiting for the log | The last seven heirs spent 2.6 to 6.5 s reading it, on machines that lost at most 16%. **Why is not known.** Moves had the journal nodes sending 52 MB/s each, against 2 without them. |
| Restores after the leader's loss | Waiting for the log, and slower machines | The last eight heirs read for 1.8 to 2.4 s. Two journal nodes and a metadata node lost 40% or more just then. |
| Turns | More work on a slower machine | See below. |

## Do moves and admission stop a delay from growing?

**Admission does, for turns under way.** Without rebalancing, no event was over 5.2 s late while calm, where last time one was 25 s late and getting worse. But the wait has moved to the start of the next turn, which took up to 27.6 s on slow machines.

**Moves mostly stop that too.** With them, no turn waited over 8.6 s while calm. The exception came after the second rack, on [an executor that could give nothing away](bugs/an-executor-that-moves-had-filled-could-give-nothing.md). That is mended, but **the fix has not been run on a fleet.**

**But most moves are undone.** In 188 s of calm there were 11,892, from 198 executors, though only 11 at a time had a load over 0.8. A host takes a third of a machine for some seconds, and the load jumps from 0.5 to 1.
The executor then gives away half of its programs, and is filled again over the next minutes. 64% of the moves away from an executor were matched by one to it.
A move to an executor that is no standby reads the owner's log and the store, so the journal sent as much as it took in, and the store 41 MB/s from each node. By these two single tries, that cost the typical event about 6 ms, and cut the p99.9 by a third.

Rebalancing stays on, since waits near 30 s are worse than that.

## What stands in the way

1. **The tail is the hosts'.** Even the typical event takes over 50 ms here, of which a link's round trip through the tunnels is 21. The aim cannot be tested on these machines.
2. **Heirs' reading of the log** is most of the worst stalls. Time each step of it on an heir, with moves under way.
3. **A seal of twenty logs** takes a quarter of a second at best, as [it did for one rack](losing-a-full-rack-again.md#what-the-runs-showed).
4. **An executor gives away more than a passing slowness calls for.** It goes on until no other has under 95% of its load. Stopping once it has room again is the next thing to try.
5. **`status` could not count the journal's copies** from the third minute on, and blamed the metadata store, which was answering. See [the bug](bugs/status-cannot-count-a-large-journals-copies.md).

The report of the first try takes 100 s of CPU, which it now shares among six processes.
