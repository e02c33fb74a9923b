# Auditing the store

2027-01-01. Repairs, and the rule for dropping copies, have [since been replaced](repair-by-a-new-checkpoint.md).

## The problem

We treated the checkpoint store as the truth and everything else as a cache of it. An independent review
showed what that costs. It flipped one bit of a stored layer and did nothing else: the owner downloaded the
layer, saw that it was bad, and dropped the program's memory to sleep. Then it emptied the store. Executors'
disks still held every sleeper, but nothing uploaded them, `status` was green, and two failures later 4 of 18
sleepers were `diverged`.

A program has up to five copies: its memory, its owner's files, its standby's files, the stored checkpoint,
and the checkpoint before with the journal since. We listed each place where one is given up. All of them
trusted a successful `put`, however long ago.

| Given up | Now waits for |
|---|---|
| Memory, to sleep | Every byte of every layer to be checked, on local disk or else in the store. |
| Memory, to move | Nothing new: the destination has restored the program by then. |
| An owner's files, when layers are merged | The metadata store to stop naming them. |
| A standby's files, when layers are merged | Good copies of all the new ones, and the metadata store to name those. |
| Either's files, when the program leaves or the executor restarts | The owner or the standby to read the store's copies, after any repair, and to keep them; and the program to run again. |
| A draining executor | The same, and for the modules too. |
| The fallback and its journal, when a program is idle | The layers that replace them to be read. |
| The fallback, at the next checkpoint | [The new layer to be read back](#a-trap-takes-the-memory). And a checkpoint that is known to be damaged does not displace a good one. |
| The oldest file of a full cache | [It stays.](#a-full-cache) |
| A standby's files, when its program fails | `rm`. A failed program keeps a standby. |

## Who decides

**Each executor audits what it holds.** This needs no messages. It fails on deletion: an
executor cannot tell a lost object from one that the controller has just collected, so it would upload the
layers of removed programs. Nobody would look after failed programs or say that no copy is left. And an
executor that cannot reach the store could never be drained, which is when one most wants to.

**The controller reads everything.** It knows what is named, but 2 TB would pass through one machine, and it has
no copies to repair from.

**The controller decides, and executors read.** We chose this. One order, `Audit`, has an executor read the
store's copy and its own, and replace whichever is bad. The scrub, repair and the check before a copy is
dropped are all that order. The executor's part has no state. The controller's is a state machine that saves
only what it has found damaged, which the next leader's scrub would take hours to find again. It asks of the store only `get`, `put` and `list`, so another store can take its place.

## Finding damage, and what that costs

These figures are arithmetic, not measurements, for 40,000 programs on 300 executors, each of 50 MB in ten layers.

| Way | Finds | Within | Costs |
|---|---|---|---|
| A request for each object every five minutes (rejected) | loss | 5 min | 1,300 requests a second |
| A listing of everything | loss | 5 min | 400 pages: 1.3 requests a second, and 400,000 keys in the leader's memory for a moment |
| A listing of one program | mass loss | seconds | 1 request a second |
| The scrub | corruption | 7 h | 79 MB/s from the store, or 256 KiB/s for each executor |

Any damage brings on a listing of everything, at most every 10 s. What a listing looks for is fixed before it
begins, and only what is still named afterwards counts. Otherwise a layer that was stored or collected meanwhile
would turn a healthy cluster's `status` red.

Whoever scrubs the store's copy reads its own as well, and holders take turns. So a cached layer is read every
second pass. An executor's copy of a module is read once in as many passes as there are executors.

Checking before a drop costs one more download of the checkpoint for each move or change of standby, and of the
newest layer for each program that stays idle. After a power cut, executors report all their files at once, so
an executor runs two audits at most, and a program that is being restored is left alone.

## When nobody has a copy

An executor that cannot restore a program no longer ends it. It says so, and the program waits with no owner
while the controller asks every holder, and in the end every executor. If an executor is down, its disk may have the last copy. At first that wait ended a
minute after the last loss of an executor, so that users would not hang on a machine that had been retired. But that made a clock
the judge: a reboot of two minutes turned a program that was whole into a `diverged` one, and closed its connections. Now it waits until every
executor has said what it holds or has been forgotten, and `status` names them.

It waits for all executors that are down, and not only those that held the program. Knowing those would mean saving every former
holder until its files are discarded, which is a write for each move, to shorten a wait that follows the loss of every other copy.

## Checking it

The simulation used to corrupt a layer and then excuse whatever became of that program, so it could not have found
any of this. Its executors now have disks, and it corrupts and deletes objects and files, empties the store, and
damages layers as they are written. It never takes the last good copy, and excuses no loss.

Stalls are not timed while faults keep every good copy of a damaged object out of reach. One race [remains for executors without a cache](bugs/layer-went-bad-after-it-was-verified.md):
the store's copy is verified, then damaged, and then the other is dropped. For those the
simulation undoes damage in just that order of events, and chaos puts an object back if its last cached copy goes.

It passed 2,400 seeds, and chaos two runs of 90 s on replicated stores. We then took parts of the design away.

| Without | The simulation |
|---|---|
| Verifying before an executor discards files | fails 4 of 400 seeds |
| Waiting for other executors' copies before a verdict | fails 7 of 400 |
| The scrub | is left with a corrupt module within 20 seeds of one storm |

## A trap takes the memory

At first a new checkpoint displaced the fallback unread, since the program's memory was a copy. But a trap takes that at any moment. The
simulation lost a failed program's evidence to two bad writes in a row, and for a while we had no program trap while writes were being damaged.

| Option | Why not |
|---|---|
| Keep the fallback until the standby has downloaded the latest checkpoint | It needs a report for each checkpoint, and another way for programs that have no standby. If checkpoints come faster than downloads, the fallback never advances. |
| The owner writes each layer to its own disk too | It doubles the writes to executors' disks, and does nothing for an executor with no cache. |
| **The owner reads each layer back, and compares it, before it reports the checkpoint** | |

That costs one more download of each layer, on top of the standby's. We have not measured it. It also covers a crash just after a bad write. Layers that
go bad *after* they were read are [left to the standby's copy](bugs/layer-went-bad-after-it-was-verified.md#what-is-left). The simulation still does that, so that programs must rewrite their chains from memory,
and only there does it keep them from trapping.

## A full cache

It used to evict the file that had been unused for longest. But every file is there for a sleeper, for a standby's duty, or because the store's copy has
yet to be verified. Reading the store's copy before each eviction would be safe, but the evicted layer is still wanted, so it would be fetched
again and evict another. So a full cache takes no more, and `status` counts the programs whose standby has no room.

## What is left

- Chaos cannot slow a real disk without root. It stops and continues the server in front of one instead.
