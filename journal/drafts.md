# Drafts: keeping a standby within a second

*[Holders](holders.md) have overturned much of this: a standby now gets its whole chain from the owner, and keeps it on disk.*

## The problem

With a standby's layers on its own disk, killing an executor still stalled its users for 350 ms. The lab could not say why: standbys
work on suspicion, and only what came after the assignment was reported. Once a recovery added up all its rounds, this is where the
time went. All figures here are single runs of 100 harnesses of 50–150 MB on three executors and 18 cores of a shared VM, with replicated
stores, and 34 victims.

| For each program, ms | Fetch | Load | Read the log | Replay |
|---|---|---|---|---|
| p50 | 8 | 14 | 128 | 104 |

(Fetching had just been [made cheap](lazy-or-eager-restore.md#verifying-ahead-of-time).) Both large figures are proportional to the tail,
which was eight seconds. Meanwhile the store took 15 MB a harness-minute against an aim of 10, and that asks for *longer* tails.

## Options

| | Worst stall | CPU, µs/event | Written to the store |
|---|---|---|---|
| A checkpoint every 8 s, as it was | 255, 321 ms | 365 | 6 MB a minute, and as much again in merges |
| A checkpoint every second (`DRIFTWOOD_CHECKPOINT_AFTER_MS=1000` at `0c312a4`) | 112 ms | 430 | 11 MB a minute, before merges |
| **A draft every second or two, and a checkpoint every 35 s** | 142, 180 ms | 331, 342 | 5 MB a minute, and no merges |
| A replica that replays all the time | not built | 35–50 more | |

The second row was the surprise. We had guessed that a capture carries half a megabyte of pages that change all the time. The median
layer was 62 KB. So frequent captures are cheap, and what cost 65 µs an event was all that followed them: an upload, a sync, a commit in
ZooKeeper, a download and a file, some 12 ms in all. None of that is needed for something that can be recomputed.

A replica that keeps up by replay would stall least, but it runs every event twice, and Go's collector soon has it touch its whole heap.
That doubles the customer's memory to save a few tens of milliseconds.

## The choice

The owner sends each capture straight to the standby, which keeps it in memory. We call it a *draft*. Now and then the owner merges its
drafts into one layer and stores that. A merged layer already took the id of its last part, so later drafts chain onto it unchanged, and
no stored format had to change.

- **A draft is sent only after its records are durable.** It is then a moment of the true past whatever happens next, and needs no fencing.
- **Nothing names a draft.** A restore takes those that chain onto the lineage's checkpoint by id, and replays from the last. If that
  diverges, the checkpoint alone is tried.
- **The link states a level:** the owner's list of unstored drafts, sent afresh on each new connection.
- **A standby that gets no drafts,** because it is an older version or out of reach, brings back the old cadence.

A first run of the drafts' row, beside a build of all the tests, stalled for 506 ms and bystanders for 367; we did not find out why.
That row was slower than the second because the bookies had become the bottleneck. [That was next](the-last-hundred-milliseconds.md).

## What it costs

- Executors now listen on a port.
- About 3 MB for each streaming harness, on both machines. An idle one has no drafts.
- If an owner and its standby die together, or there is only one executor, up to 40 s are replayed instead of 8. Logs are kept that much longer.

## A trap

A checkpoint used to be of the present. Now it is of the last draft, and could be reported after a
[long computation](long-computations.md) had split the span. Adopting it would undo the split after floors had risen, and a failover would
find records missing. We saw this while merging the two changes, so no checkpoint is begun from the moment that a capture fails until one succeeds.
