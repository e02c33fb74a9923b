# Repair by a new checkpoint

2027-01-08. This replaces most of [the audit](auditing-the-store.md), and ends [its wait for a hung disk](bugs/audit-waits-for-a-hung-disk.md).

## The problem

The audit overwrote a bad object with an executor's copy. So "damaged" and "sound" were facts about one name that changed over time, and the leader had to work
out the present from answers of unknown age. It asked in rounds, one executor at a time, with hedges on the side. That took 14 fields for each program, two fixes were undone, and
three reviews in a row each found a hole. Two bugs were still open. And holders now merge their own chains, so no disk has a copy of a stored object any more.

## What was built

A holder merges its parts up to the checkpoint's capture into one base, which the page checksums prove. It stores that under the top layer's name with a higher count, reads it back, and reports it.
The leader swaps it into every lineage that still has exactly the old layers: the latest, the fallback, or a fork's. The same moves a checkpoint off an old key, which any executor can do from the store alone.

Nothing is overwritten, so a repair is valid whenever it arrives, and any number can run at once. The leader asks one holder, and after 5 s the next too. Each answer is judged by itself. A ticket says whether the check was ordered after the thing that it would settle.

Modules are still put back in place, since their names are their hashes.

## The name of a repair

A deposed leader may delete, at any later time, whatever is unnamed and older than the newest layer that it knew. A repair of the latest checkpoint sorts after that. **A repair of a fallback, or of a fork's checkpoint, does not.**

| Option | Why not |
|---|---|
| Name it after the newest layer | Holders and spans read a layer's epoch and serial as the capture that it holds |
| A counter of repairs in the record | A removed parent has no record, and 16 bits would have to last a program's life |
| List, confirm the lease, then delete | A commit for each cleanup |
| **Spare whatever could be a repair of a named layer** | |

That is: same capture, higher count. Of two repairs that race, the loser has the winner's count, and so goes. One that is never adopted stays until the program's next checkpoint or repair.

The other trap is the owner, which may be storing a layer on top of the old ones. Layers chain by contents, so the leader puts the new one on the repair. If the owner has just compacted, it builds on a lower layer that may be gone. The leader refuses that, and the owner stores a base.
`no_deletion_however_late_takes_a_layer_that_is_named` plays all of these in any order.

## Who scrubs

The plan was that each holder reads the store's copies of its own programs. That leaves out long sleepers, modules and removed parents, which have no holder, and reads the others three times. So the leader keeps a cursor,
and each check goes to a holder, or to anybody. Each executor reads its own files by itself, at 4 MiB/s. The scrub of the store touches no executor's disk unless something is bad.

Programs that run are left out of passes for up to 1,000 s. With three layers each that is 0.2 requests a minute, where every pass would be 3 (arithmetic).
The list of all named objects is now gathered 512 programs a tick.

## The rule for dropping a copy

> A former holder's copy goes once a present holder, which was asked after that, has read every byte of the store's copy and of its own. If no holder has room for one, the store's will do.

The review proposed to trust two holders' reports, and read nothing. But a report says what was good when it was written, perhaps hours ago. The price of reading is one download for each change of holders, as before.

It ran first in a mode that only logged (fd5545be, `DRIFTWOOD_ONLY_LOG_DROPS`; the runs were of that commit before a rebase). Each copy that it would have dropped was checked against the truth at that moment.

| Run | Would have dropped | In the store and on another disk | On another disk only | The last copy |
|---|---|---|---|---|
| Simulation: 100 mixed seeds, and 30 each of an emptied store, corrupt disks, and changes amid damage | 366 | 365 | 1 | 0 |
| A storm of 150 s on five executors with eight programs, embedded stores | 729 | 729 | 0 | 0 |

The simulation knows which bytes it has damaged. The storm's watcher saw only that the files of a whole chain and the top layer existed, so it is the weaker check. An earlier storm gave no figures: its watcher crashed, and the checker failed it for a `drain` sent while the only controller was dead.
The simulation now fails any seed in which the last chain goes while a layer of the latest checkpoint is damaged.

Once it deleted, 2,600 runs of mixed seeds passed on two commits, and so did 80 each of six scenarios of damage and lost holders, and a storm of 120 s on replicated stores.

## What went wrong

- **A drain returned before the repair was saved.** An executor that had found damage and mended it counted as one that had found damage and had no copy.
- **A fallback was given up on a stale answer,** twice. The old audit's randomised test found both, so I kept it. An executor now counts as lacking a copy only on a check that was ordered after the last good word.

## What it costs

- One bad layer costs a whole base, and a second if the fallback shares it. So does a rotation of the key, for every program.
- Two disks that each have a part of a chain cannot repair it together. One disk and the store can.

## Lines: the aim was missed

An independent review counted 11,123 lines in 14 mechanisms that keep copies, with comments and without tests. The aim was fewer than 8,500. My count of 0.3.0 gives the review's figure in every row but 13, for which I added the change to its figure.
This is c1fe1221, before restores could page in from a peer.

| # | Mechanism | 0.3.0 | Now |
|---|---|---|---|
| 1 | When to capture and store | 670 | 697 |
| 2 | Drafts, now feeds | 540 | 704 |
| 3 | Upload, read-back, compaction | 599 | 813 |
| 4 | Standbys: their chains, and choosing them | 559 | 2,166 |
| 5 | Disk cache | 779 | 967 |
| 6 | Backing, cold pages | 159 | 156 |
| 7 | Fallback lineage, attempts | 587 | 646 |
| 8 | Replicas | 1,195 | 1,170 |
| 9 | Listing, scrub, repair, dropping | 1,585 | 1,834 |
| 10 | Hedges | 183 | 0 |
| 11 | Witness, mounts | 274 | 122 |
| 12 | Store client | 645 | 763 |
| 13 | Our object store | 2,899 | 2,907 |
| 14 | Deleting | 449 | 570 |
| | **All** | **11,123** | **13,515** |

The review expected 250 lines for row 4 and 300 for row 9. A standby that merges its own chain, survives restarts and full disks, and is placed by rack and zone is far more than one that downloads files. Row 9 lost its rounds and its two kinds of answer,
but kept listings, modules, keys, forks, drains and the sentences of `status`, and gained the names of repairs. I had expected it to halve. It is easier to reason about, and no shorter.
The largest cut in sight is row 13, by storing only in S3.
