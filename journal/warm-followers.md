# Warm followers

## The problem

A rack can hold the leader. With 10,000 programs, 60 executors and one anchor, losing both stalled users for 4.7 s. At 100,000
programs a new leader needed 3.0 s to load the records, and 14.5 s until it had heard of every program. An independent review
measured those. Four waits came one after another:

| Wait | Before | Now |
|---|---|---|
| The lease expires | 1.5 s | 0.5 s, if the leader is wholly silent |
| The records are loaded | 3 s at 100,000 | Only the last 100–200 ms of changes |
| Every assignment is restated and answered, ahead of any tick | 11 s at 100,000 | After the failover, at a bounded pace |
| Nodes are given time to find the new leader | 2.5 s | 100 ms |

## How a follower keeps up

**The leader streams its commits.** Designed, and not built. A leader that dies between a commit and its message leaves every
follower one commit short, with no way to learn which records that touched but to read them all. That is likeliest under load.

**ZooKeeper's watches.** Not built. We replace sessions and do not resume them, and the embedded store has no watches.

**A list of changed keys in each commit** (chosen). It is atomic with the commit, and needs no connection to the leader.
The first load is the same loop, with every key stale. It costs one more key in each commit, and each follower two quorum writes every 100 ms while anything changes.
A follower used 0.09–0.12 cores while the leader started about 700 programs a second with 0.4–0.55.

Safety does not rest on the lists. The lease already had a checksum of all records. A winner whose sum differs reads everything again under the lease, as every leader used to.

One thing is lost. A change of leader used to show whether the metadata store had lost a record. A warm follower still has that record, so the loss now shows only when it is next written, or a controller reads afresh and wins.

## What it keeps

Decoded records would not be enough, since decoding and indexing take 17 µs a program. So a follower keeps a real `Cluster`, and takes a changed program out and puts it in again.
The risk is an index that is filled and not emptied. So the elections in the controller's unit tests are won by a follower that was fed commit by commit, and compared with one that has just read the records.

With 1,000,000 long sleepers and 100,000 programs on 60 executors, in one process, at opt-level 1, on a busy machine (n=2):

| | |
|---|---|
| Decoding and indexing, without the reads | 19 s |
| Taking over | 11 and 14 ms |
| Memory for a long sleeper; for a program on an executor | 579 bytes; 6.5 KB |

## Heartbeats for followers

The first plan derived one key from the controllers' key file. An existing test forbids what that allows: replaying one leader's heartbeats to the next.
So each node keeps a connection to each follower, and gets a key on it. That turned out to solve two more problems. It tells the executor the follower's resolved address.
And the connection becomes the control connection when the follower wins, so no node has to time out on the old leader or shake hands again.

## Half a second, without flapping

The short expiry applies only if the follower has heard this leader before, has heard nothing from it since, has read the lease four times unchanged, and is warm.
A leader that still sends pings keeps its 1.5 s. Reads are quorum writes, so a slow machine or store stretches the time. `--evict-after-ms` stretches it too.
The runs below had no change of leader that the rig did not cause.

## Who goes first

With the above, the verdict came 0.55 s after the loss, and the rest was the heirs' work. A lost executor had 33 programs with users and 630 sleepers, all taken over at once.
Now sleepers beyond the first 256 wait 400 ms ([later 800](control-plane-at-full-size.md)), and then go at 5,000 a second, unless somebody asks for one. That can delay a sleeper's timer by as long.

A new leader does not know which programs are awake. Saving that would cost a write for each turn. But anchors ask at once for every program that has a connection, so it goes by that.
The first version missed users who had asked *before* the verdict, and they waited for their turns: 2.3 s at worst.

## Figures

`benchmarks/sleepers`, release builds, ten cores of a machine that was compiling beside them, 30 executors, 10 anchors, 1,000 programs awake. The leader, an anchor and the executors are stopped together.
The builds differ in more than this work, so the rows do not show what pacing gains by itself.

| Build | Programs | Lost with the leader | New leader after | Victims' stall: median; worst |
|---|---|---|---|---|
| c4c55d5b: attaching everywhere, no pacing | 20,000 on executors | A rack, twice | 0.48, 0.45 s | 1.27, 1.24; 1.42, 1.40 s |
| 06e32453: attaching on demand, holders, pacing with the mistake above | 40,000 on executors | A rack, twice | 0.48, 0.48 s | 1.24, 1.09; 2.32, 1.32 s |
| The same | 20,000 in the store | A rack | 0.46 s | 0.76; 0.82 s |
| The same | The same | A zone, with a journal node, a store node and a follower among the metadata nodes | 0.52 s | 1.42; 1.82 s |

What is left is mostly reading the sealed log: 0.1–0.45 s after a rack, and 0.8–1.0 s after a zone.
If the metadata nodes' own leader is lost too, no lease can be claimed until they have elected another, which they begin after a second of silence.
