# Holders: one road to a standby

2027-01-08. This replaces the standby's half of [drafts](drafts.md), and the intervals of [when to checkpoint](checkpoint-cadence.md).
Every figure is one run of a release build, on a machine that others kept busy (load averages of 75 to 330).

## The problem

A standby got drafts from the owner and layers from the store. At each checkpoint it gave up the first before the second had come, and a new one had only the store.
Every stall of over 4 s, [on twelve machines](twelve-executors.md) and on the rig, was an heir waiting for the store. Checkpoints also had to come every 35 s, since only they freed drafts' memory.

## The design

**A holder has a set of parts, and a chain is a path through them.** I began with a list, in which a merge replaces a range. But captures form a tree: an heir goes on from its own last
draft, while another standby may have later ones. A new base, an upgrade and a fallback each needed a rule for what to cut off, and each rule had a moment with less than before.
With a set there is one rule: add the new part, find the best path to each capture that matters, and drop what is on none. The layers of a stored checkpoint are dearer edges of the same graph.
That covers a disk that is full, absent or hung, an executor with no `--listen`, and the files of 0.3.0.

**Each holder merges for itself, between moments that the owner names.** The other design, reasoned and not built, had every file mirror a stored layer. It would have kept the old audit. But drafts must leave
memory long before three minutes are up, so every change would have been written once more, and nothing could be compacted during an outage.

**Every offer states the whole outline, and has one answer.** Resuming, restarting and a new owner are then one case. Refused drafts, reminders and gaps need no code.

**A sleeper is stored later, while it sleeps.** Its heir stores the draft under the old epoch's name with a new tag, and only then reports the adoption. In the other order the fallback would lose spans that hold records.

## Stalls and seeding

`benchmarks/stall.py`, with 128 programs on ten cores. Times are in seconds. Others' work on the seal landed between the rows.

| After | Case | Worst stall | Until each has a standby | Until each has both |
|---|---|---|---|---|
| (Before) | `pair`; `second` | 1.5-10.7; 4.8-7.4 | 18-47; 27-41 | |
| The first version, not optimised | `pair+store` | 0.72 | 12 | 19 |
| Seeding waits 500 ms for a failover | `pair+store`; `second:2` | 0.50; 0.54 | 14; 17 | 19; 49 |
| Urgency is judged again while waiting; 256 KB in flight, and not 1 MB | `rack`; `second:2` | 0.49; 0.41 | 2; 21 | 16; 54 |
| Seeding merges across the fallback; uploads wait for it | `pair+store`; `second:5` | 0.76; 0.63 | 9; 17 | 23; 59 |

These runs are too few and too noisy to say what each step gains. I guessed that 1 MB in flight overflowed the rig's queues and slowed seeding, but a quarter of it took as long.
After three of eight executors are lost, one heir had 48 chains to send, and was the last to finish. Its link should carry those in about 23 s, and it took 53. [The cause was the receiver](reseeding.md).
Only the owner seeds, though a ready standby could share the work.

**A bug that the rig showed.** Two other runs stalled for 3.9 and 4.2 s, with an heir that had little or nothing. An owner that queued for its turn to send a heap said nothing meanwhile, so its standby
went on calling itself current. The outline is now sent first. That this caused those two stalls is inferred, and the table is from before the fix.

## The interval

A checkpoint is due after 180 s, 4 s of running or 32 MB of records, each less up to 30% at random. With all three holders killed shortly before one was due:

| | Interval | Fetch | Read and replay | Stall |
|---|---|---|---|---|
| Go, on the rig | over 135 | 1.5; 2.4 | 2.5; 3.6 | 4.3; 6.4 |
| Python at 200 events a second, on embedded stores | 21 | 0.2 | 1.2 | 1.6 |
| TypeScript, likewise | 31 | 0.3 | 1.6 | 2.1 |

Go has two runs, both of which downloaded the whole checkpoint first. The second misses the aim of 5 s. The other two rows are times until running, of a lone victim.
The limit on running time protects the interpreters, at the price of more requests. At about 2 s each, 30 s allows a dozen such victims for each surviving core.

An executor makes 0.8 calls a minute for a busy Go program: a write and a read for each checkpoint. A sleeper's turn costs the same two, and turns within three minutes share them.
Counted at an S3 server, 24 programs made 11 requests a minute each. By the controller's constants, 160 a minute are the cluster's own, whatever its size, for custody and sampling.
Most of the rest must be the scrub, which comes round five times as often in a cluster so small. I estimate 1.6 for each program in a large one, and have not measured that.

## What the second standby costs

Eight `tool-loop` harnesses of 60 MB on four executors with embedded stores, for nine minutes after the first. Executors this empty spend far more on an event than full ones do, so only compare columns.

| For an event | Before | One standby | Two |
|---|---|---|---|
| Executors' and workers' CPU, µs | 1,898 | 1,737 | 1,847 |
| Sent to standbys, KB | | 12.6 | 23.4 |
| Written to executors' disks, KB | 39.7 | 26.7 | 41.3 |
| Written to the store, one copy, KB | 19.8 | 6.6 | 6.8 |
| Both, with two copies in the store, KB | 79 | 40 | 55 |
| Executors' own memory, MB in all | 418 | 215 | 255 |
| On their disks, MB in all | 1,369 | 1,814 | 2,677 |

So it costs 6% of the CPU, 86% more traffic to standbys and 55% more writes to executors' disks. Merging its drafts saves only 14% of what it is sent.
**Space on disk has doubled.** A chain reaches back two checkpoints, now six minutes, and averaged 110 MB for a base of 33. Standbys could merge across the fallback to save much of that, but could then not repair it.

The first version wrote 49.1 KB to executors' disks. Two changes made that 41.3, and were not measured apart. Drafts gather to 8 MB and not 4. And a standby no longer writes
as soon as the outline says so, which is before the last draft has come, so that each round made two files.

## Known issues that went

- **A failover replayed a whole outage of the store** if memory was short: 58 s, and now 1 s, since drafts go to disk.
- **Drafts fell behind on a starved core.** I expected holders to cure this too, and it still took 37 s. The capture's thread had a third of its guest's weight, and the guest was favoured besides. A slow capture now gets
  its guest's priority: 10 s. The first figure is of a development build, so part of that gain is the build's.

## What did not work out

The code was meant to shrink. These files had 2,060 lines without their tests, and have 3,727. Seeding, resuming, merging on every holder and sleeping without the store are all new, and outweigh what went.

The simulation also stopped repeating itself. Tokio's `watch` wakes several waiters in a random order, so `driftwood_net::watch` wakes them through a `Notify`.
