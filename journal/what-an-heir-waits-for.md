# What an heir waits for

2027-01-10

## The problem

At [the full load](the-full-load-with-default-settings.md), the last heirs spent 2.6 to 6.5 s "reading the log", though a standby lacks only about 30 entries. It was worse with moves, and nobody knew why.
The largest cause that one machine can show was [dialling](one-connection-for-seals.md). This entry has the others, which an independent review found by reading.

## A victim queued behind moves

An executor read at most four segments at once, in order of arrival, and a move asks for sixteen of up to 1,024 entries. A victim's 30 entries also counted as a whole segment, so the twenty logs of a rack went four at a time.

The bound on memory is the same: a quarter of the executor's, if every entry were full. But it is now counted in entries, and has three parts (`executor/src/log/read_budget.rs`).

| Reader | May use | At the bookies |
|---|---|---|
| Urgent, and lacks at most 256 entries | All of it, and a quarter is for these alone | The express lane |
| Urgent, and lacks more | Three quarters | The bulk lane |
| A move's round, a trace or a console | Two of those three | The bulk lane, but for pieces of up to 32 entries |

- **A long urgent read stays in the bulk lane.** Fences share the express lane, and a victim without a standby can need 250 MB.
- **Urgency can come late.** If a move's source dies or lets go, the assignment waits for the round under way. It raises that round's `Demand`, and the segments that are queued leave the moves' queue. Nothing is read twice.
- **Readers share segments,** so a victim could still have waited for one that a move had queued. An urgent reader raises the demand of a segment that it joins, and a short one joins only what is short or has been read.
- **Not chosen: a second `Tails` for victims,** with half of the memory. It is simpler, but a move's round could not change over to it, and long restores would have had half the room when nothing else runs.

It costs moves half of their reads in flight: two segments for four. `Prepare` now says whether it is for a move.

`read_us` used to add up the waits of every round, so a victim that had been moving for a minute showed seconds that nobody had waited. It now counts from `Assign`. `ahead_us` no longer counts what the assignment had to wait for.

## Reading before the seal

On suspicion an heir replays up to the last heartbeat's position. The seal ends a few entries later, so after `Assign` each heir read the ledger's header again, and then those entries.
Each pair of heir and log also made a quorum write on suspicion, since a linearizable read of the chain begins with one. The evictions' commit competed with hundreds of those.

- A read now begins with a peek at the chain. An old chain can only fail to find a position, and any failure is confirmed by a real read.
- Where a ledger starts is remembered for 3 s.
- On suspicion the heir reads up to 32 entries past the durable position (`executor/src/log/lookahead.rs`).

**Nothing is replayed past a seal.** The suspect may be alive, and any of those entries may lie beyond the end. But a position never holds two different entries, and an entry decrypts only at its own.
They are not split, and no replica sees them. The only way to get one is to ask for a range of a closed span, which is durable, and only that range is copied out. If they do not cover it, it is read as before.

Not chosen: having the sealer hand out the tail. It has only the entries after the last confirmed one, and every `Assign` would carry them.

## Looking ledgers up on suspicion

A seal began with three round trips to the metadata store: the chain, each open ledger, and its bookies' boot counts. The leader now makes them when it suspects an executor, and the seal uses each answer once, within 3 s.
They were always allowed to be stale. The freeze is a compare-and-swap, and the write that closes a ledger checks its version and the boot counts. If either fails, the seal looks again.
A false suspicion costs five reads.

## What they gain

The rig is [the same](one-connection-for-seals.md#what-it-gains), with three runs of each, not in turns. Times are each run's median, with the worst of all runs after it, in ms.

| | Verdict to seal | Commit to live | Last heartbeat to live |
|---|---|---|---|
| The shared connection alone | 58, 45, 84; 93 | 42, 29, 36; 98 | 357, 369, 378; 433 |
| With all of this entry | 63, 35, 68; 93 | 22, 34, 17; 85 | 349, 338, 363; 396 |

The median victim now waits under 1 ms for the log after `Assign`, and the worst 23. With the leader lost too, once each, victims were live after 1,264 ms before both entries' changes and after 678 with them, and the worst after 1,361 and 735.

**The three changes were not timed apart.** Two of them save round trips, which take a few tens of microseconds here, and the lookups' gain is lost in the noise. What each does by itself is known only as a count:

| Change | Before | After |
|---|---|---|
| The budget: segments of moves that a victim waits behind | All that were queued | None. **No run had moves with logs heavy enough to fill the budget,** so that this caused the fleet's worst stalls is still a guess. |
| Quorum writes for each pair of heir and log | 1 | 0 |
| Round trips to bookies after `Assign`, if the suspect wrote at most 32 more entries | 2 | 0 |
| Round trips to the metadata store between the verdict and the fence | 3 | 0 |

## What is left

- **A bookie's reader waits until its answer has gone to the socket,** and the express lane has two. An heir whose machine stalls with a full socket holds one for up to a second, and with it the fences of half the ledgers on that bookie.
  The other two bookies are enough for a seal, unless the same heir holds them too. More threads would make that rarer. It was not seen, and not tried.
- **A new leader's seals took 145 ms,** and not 60. Its suspicion and its verdict come together, so it looks nothing up ahead. The rest was not traced.
- The fence, two reads, the write-back, the closing write and the commit are still in a row.

## What needed no change

- **A new leader uses the durable position that it heard as a follower.** [Marks of logs](marks-of-logs.md) had just brought that with it. A test now holds it.
- **Marks add nothing to the path.** The seal is noted in the boot's record, in the same commit that gives the programs their owners, and a test holds that too. An executor's file is written by threads that nothing waits for.
