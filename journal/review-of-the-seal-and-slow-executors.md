# An independent review of the seal, five copies, forwarded chunks and slow executors

2027-01-08. The reviewer wrote none of this code. Times are from debug builds on a busy machine.

## What broke

Both were found by reading, and then shown in the controller's own rig. Both are fixed.

| Fault | Cause | Now |
|---|---|---|
| A slow executor was evicted while the metadata store was down. Its programs could be given to nobody, so slow became stopped | The rule asked whether others were well, but not whether anything could be committed | It needs a commit from the last second, and asks for one otherwise. That costs one tick |
| An executor that lost a tenth of its time was evicted, and left empty for ten minutes, because the *leader* was overloaded | A tick that came eight times late heard of eight ticks' pauses, and forgave one tick's | The pauses are divided among the ticks that should have come |

The first fix tried was to ask whether a commit is overdue. The test still failed: a leader whose followers are in contact renews its lease so seldom that it had none in flight.
An outage that begins within that last second still gets the executor evicted.

## What held

**Five copies, with the seal and forwarding.** No storm had run with five copies, so `up` was patched to start five journal nodes.

| Run | Result |
|---|---|
| The lab's random storm, 200 s | Passed. But it never harms two journal nodes at once, which shows only in its list of faults |
| Ten pairs of journal faults (killed, paused, wiped, rewound, corrupted, full, slow). During each, one executor killed, one paused and a controller killed | Passed, with a worst stall of 0.48 s |
| Placement, in 20,000 random layouts of zones and racks | A new ledger is never crowded, repair comes to rest, and a writer always leaves a ledger that `status` counts. This is a test now |

By reading: a stale or missing first look at a chain can only fail the compare-and-swap. Both kinds of ledger record their end when they are fenced, so a later settling finds the same one.
A forwarded run says where it begins for each incarnation, and a route that is made late begins after all that was durable by then. No way was found to make silence hide a chunk.

**Answers through shared memory** were only read. The slot keeps its place by the socket's byte count, and each path that opens it also closes it and looks.

**Alarms.** 30,000 random cron patterns caused no panic and no time in the past, and the slowest took 16 ms. One bug is fixed. An alarm's request never ended, so a server that shuts its side and waits for
the client's close kept one of the 64 places for ever.

**Teams' tokens.** A token for one app could get the operator's secret. It set a secret with a likely name, deployed a rule that sent it to its own host, and then removed it or left it. The operator's later
`secret set` kept that binding without a word. The cluster now remembers which team last changed a name, and anybody else must give `--app`. Refusing only the removal would have left the second way open,
and asking for `--app` always would have broken every script that rotates a key.

## The starved core in a store outage

CPU time was sampled for each thread, every 250 ms, through one run of [the script](../known-issues/drafts_fall_behind_on_a_starved_core_in_a_store_outage.py).

- Half way through, the program moved to the other executor, with no fault. A worker raised its captures' priority only after one had been slow, and the new worker knew of none.
  Its first capture got 14 ticks of CPU for the guest's 52, and the failover replayed for 33 s. A slow restore now counts as a slow capture.
- While a draft is sent, the executor's own threads have nine times the guest's weight. The guest got 0.05 s of CPU in 4.3 s. That may be the request that once got no answer in 10 s, but here none took over 0.3 s.

That did not cure it. In two more runs the failovers took 10 s and 36 s. The second was traced: the new worker's capture got as much as its guest, but the move had taken about 55 s and had only just ended.
The issue stays open. An heir that is as starved as the owner replays for as long as the guest ran since its last draft.

## Not fixed

- A standby keeps a broken connection's chunks for 30 s, and they count against no limit meanwhile. A link that keeps breaking could hold 30 s of an owner's log. Not reproduced.
- `stall_seconds` and `longest_wait_seconds` saw nothing of a user's 3 s wait for an executor that was frozen and never evicted. They count only waits for a program that is not attached.
