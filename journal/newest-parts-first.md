# A standby gets the newest parts first

## The problem

After [the loss of a full rack](losing-a-full-rack.md), 400 to 1,400 programs still waited for a standby a minute later, and a second loss stalled users for 2.3 to 3.5 s. A new standby was sent its chain from the bottom, so it was of no use until 60 to 110 MB had come.
Yet the store has nearly all of that. An independent review found that what is newer than the stored checkpoint is 12 MB at most, and that heirs which had only that stalled users for 0.50 to 0.68 s, against 0.36 to 0.39 with whole chains.

## What was built

A feed has two lanes on one connection, with one offer under way in each.

| Lane | Sends | When |
|---|---|---|
| The newest | All after the stored checkpoint | At once, four programs at a time |
| The base | The way to that checkpoint | Once the standby has the newest, at the pace of the busier end |

A standby that has the newest reports `Usable`. The leader prefers it as an heir to any but a ready one, and gives it half an hour, not a minute, before it tries another.
**Nothing else reads that report.** Its readiness stays `Seeding`, so drains, releases, audits and `status` treat it as they did. Its own drafts vouch for no record of the journal, either.

The pace is 4 MB/s, and 100 MB/s more for each core that is spare below a [load](one-measure-of-pressure.md) of 0.8. Each executor has one such allowance for sending and one for receiving. It is the floor while the executor is sending newest parts to some new standby,
and there is no limit while the store is down, since a standby with no base is then of no use.

This deleted [the two urgencies of seeding, the receiver's word that it is pressed](reseeding.md), the small pieces of seeds that gave way, and the count of idle cores with its reader. The wait for restores stays: the load is an average, and a failover is over before it has risen.

## Options

Only the first of each pair was built.

| Chosen | Not chosen | Why |
|---|---|---|
| The owner sends the base | The standby downloads it, as one that nobody feeds does | That is less code, but it puts 800 GB on the store nodes while heirs page from them, and seeds nothing in an outage. |
| Two lanes | One lane, with drafts between the base's pieces | Merging a base takes seconds, and drafts would wait for it. |
| A flag beside the readiness | A new level of readiness | Levels are compared in a dozen places, of which half guard a copy. A flag leaves each of those right by construction. |
| The receiver answers at once, and names a pause | It delays its answer | The window would take the delay for a slow link. |
| Drafts that a compaction in the store has orphaned are dropped, and sent again with the base | They are kept | It saves one layer for each such checkpoint, but they would be on no path, and so never merged. |

A standby that is only 16 MB behind is still sent what it lacks in order. Otherwise a checkpoint that overtook one draft would make a whole standby no copy for a moment.

## What it costs

- A program has fewer whole copies for longer on a busy fleet. At the floor, the 3 GB that each survivor of a full rack takes need twelve minutes. If its owner and any whole standby are lost meanwhile, and the store is out too, it waits for the store.
- A program with no checkpoint yet has no base to leave for later. Both its standbys get its first heap unpaced, where the second used to wait for idle cores.
- A standby builds on the owner's newest stored checkpoint. For the moment between storing that and saving it, an heir would begin from the one before, and replay.

## The simulation

Its layers are a few kilobytes, so a base came within a millisecond, and no fault ever met a standby without one. A third of the runs with random faults now have bases take seconds.
`SecondLoss` takes one standby or both, waits until a new one is usable, and then takes the owner, with the store out in half of the seeds.

## Measured

`benchmarks/stall.py --cases second:5` loses a rack of two executors in eight, and a third executor 5 s later. It has 128 heaps of 12 to 38 MB, on links of 300 Mbit/s. Times count from the first loss. Neither build had rarer drafts.

| | Before, one run | After, two runs |
|---|---|---|
| Every program has two standbys that can take over | 36 s | 15; 12 s |
| Every program has one whole standby | 16 s | **30; 30 s** |
| And two | 36 s | 35; 41 s |
| Worst stall | 0.45 s | 0.50; 0.51 s |

In the second run's logs, the rack's 400 MB of newest parts took about 5 s, and those of the second loss 6 s more. Hardly a base was sent meanwhile.

**The first whole standby comes later.** A program that has none no longer goes ahead of one that has, since that was the urgency. It matters only if the store is out too. To order the bases' queue by that is the next step.
This rig shows no gain in the stall, since few of its programs were left without any standby. A full rack was not run, and neither was this rig with the store out.

## With first bases first

[Each program's first base now goes ahead of others' second](bugs/three-gaps-of-standbys-with-no-base.md). This is the same rig, once each, with rarer drafts.

| Seconds from the first loss | `second:5` | `rack` |
|---|---|---|
| Two standbys that can take over | 12 | **7,** where the aim is 10 |
| One whole standby | **22,** where it was 30, and 16 before the newest parts went first | 2 |
| Two whole ones | 39 | 20 |
| Worst stall | 0.56 | 0.56 |

The first whole standby still comes 6 s later than it once did, as every program's newest parts go before any base. That is the design's own price. [A real rack](losing-a-full-rack-again.md) took far longer.
