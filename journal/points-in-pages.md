# A history's points in pages

**The problem.** A program's record held its whole list of kept points, so everything that saved a record [cost more with age](bugs/a-failover-cost-more-with-every-kept-point.md): a failover, a move, a checkpoint and a long sleeper.

## Where the list could go

| Option | Verdict |
|---|---|
| Only end the repeated encoding | 2,700 victims would still be 36 MB, in about 40 commits. |
| An index in the checkpoint store, with a pointer in the record | The plan at first. It is the only way to make the metadata's size independent of the points. But the index and the record would be two writes, with a crash between them. The deleter, the audit, a key's census, backups, rewinds and the test for room before an upgrade would each have to wait for a reading, and to cope with its failure. A checkpoint must put its spans somewhere in an outage of the store, so the record would need a second list anyway. One lost object would hide a whole history from the deleter. And it saves little: the list is 14 KB, and the znodes of the objects that it names are [50 to 550 KB](#znodes). Not built. |
| The whole list under a second key | A failover would be free of it, and every checkpoint would still write it twice. |
| A key for each point | 64 znodes more for each program, and a point is too short to compress. |
| **Pages of 16 points in the metadata store** | Chosen. One commit writes the record and the pages that have changed, so there is no state between, and the store is not needed. Every reader still sees one list. |

The record keeps the last two to four points, since a checkpoint changes only those, and a digest of its pages. So a short history has no page. Thinning and expiry each rewrite one page, and neighbours that fit into one are joined.

**A failover's record has no archive at all.** Only a victim whose archive is as it was last saved may be in one, so the archive is always that of the program's own record. Any other victim is written under its own key, in the same commit.
Those are few, since the commit that precedes a verdict takes routine changes along. A failover's record of level 4 has archives, so its programs share no later one until their own records have been written.

**A follower reads keys one by one,** and a record may be newer or older than its pages. It keeps the program as it was until the digest fits again. If that is still not so when it takes over, the program is unreadable, as it was when the list was in a damaged record.

**In memory a page is immutable and shared,** between the record as decided, as being saved and as saved. It has an outline: whether it has spans or parents, its newest layer and its modules. That is all that a failover or a holder's list asks, so neither decodes a page.
A follower, and the leader for a long sleeper, keep only the compressed bytes. A new leader's sweeps count a program as more by its points, so that no tick grows.

Records of level 4, and backups, have one list. The leader's sweep moves it to pages. A backup is written as one list still.

## What it gains

These are of the state machine, in `cluster/tests/ages.rs`, with the dev build on a machine whose load was 70 to 400. CPU is the thread's own time, by a clock that was put into the test's world for the purpose, and each is one run.
The same work took 158, 168 and 218 ms in three runs, so smaller differences mean nothing. The programs' recovery histories are empty, which flatters the bytes of all rows alike.

| A failover, until the last victim has an owner | Commits | Bytes | The leader's CPU | A follower's |
|---|---|---|---|---|
| 2,700 victims with no points: before | 1 | 7,683 | 168 ms | 59 ms |
| After | 1 | 7,742 | 218 ms | 66 ms |
| With 4 points: before | 3 | 2.5 MB | 870 ms | 156 ms |
| After | 1 | 7,742 | 165 ms | 57 ms |
| With 64: before | 46 | 36 MB | **135 s** | 1.3 s |
| After | 1 | 7,742 | **221 ms** | 73 ms |
| 270 victims with 961: before | 35 | 23 MB | 73 s | 900 ms |
| After | 1 | 995 | 19 ms | 11 ms |

2,700 with 1,000 points were not run, since the old code would have taken hours. A first version, whose last few points had no outline and were compared field by field, took 312 ms with 64 points, where no points took 158.

| Besides | Before | After |
|---|---|---|
| The next 5 s of those 2,700 with 64 points, when their own records are written | 2,957 commits, 79 MB, 4.8 s | 428 commits, 7.6 MB, 0.5 s |
| The same with no points | 90 commits, 0.7 MB, 0.2 s | The same |
| A new leader's longest turn in its first 20 s, with those 2,700 | 427 ms | 32 ms; 24 with no points |
| With the 270 that have 961 | 606 ms | 16 ms |
| A checkpoint and its segment, in a new history | 1.0 KB, 0.6 ms | 0.9 KB, 0.7 ms |
| After 64 points | 24 KB, 2.0 ms | 2.3 KB, 1.2 ms |
| After 961 | 158 KB, 45 ms | 2.2 KB, **7 to 15 ms** |
| The metadata of a history with 64 points; with 961 | 13.2 KB; 86 KB | 13.6 KB; 94 KB |

A checkpoint's CPU includes two seconds of idle ticks. The pages, the stream and the missing archives were built as one change, and were not timed apart. The rows of checkpoints are the pages' alone.

All 162 tests of rollouts, rewinds, backups, keys and long sleeps, with 400 new sequences of releases, also passed with pages of two points and none in the record.
So did 180 new seeds of the simulation, whose programs otherwise seldom have enough points for a page.

Real processes were run once, with no run of the old build beside them: `stall.py --cases leader --points 64 --programs 64 --lang c-heap`. A rack and the leader were lost, the worst of 17 victims waited 0.49 s, and no history had a gap.

One of 85 other new seeds failed, for a cause that has nothing to do with pages, and that is not fixed. An executor with a faulty processor was asked for a trace of a program that had never run on it, and answered that the replay diverged. The leader asks no other then.

## Znodes

Each object on store nodes takes two, and 840 to 975 bytes of a metadata node's heap, by [an earlier count](smaller-records.md). A point keeps its checkpoint's whole chain, which has up to 48 layers, so nearly every layer that was ever stored stayed until `size` ended it.
`a_full_history_names_a_few_hundred_objects_in_a_few_pages` plays a week of 3,000 checkpoints through the real rules for chains and for archives, with the default `size`. Each cell has the objects, and the longest replay in seconds.

| A base, and each layer | 3 MB, 60 KB | 25 MB, 200 KB | 45 MB, 500 KB | 45 MB, 2 MB | 100 MB, 8 MB |
|---|---|---|---|---|---|
| As it was | 1,215; 416 | 1,157; 208 | 710; 64 | 254; 16 | 62; 16 |
| **Thin the longest chain,** among joins within half again of the quickest | 405; 560 | 641; 208 | 623; 64 | The same | The same |
| The same, with ties going to the oldest | 420; 432 | 403; 192 | 626; 96 | The same | The same |
| That, within three times the quickest | 390; 752 | 371; 192 | 552; 96 | The same | The same |
| One segment in a closed point, for four | 1,072; 416 | 1,014; 208 | 567; 64 | 209; 16 | 52; 16 |
| Thin until 200 layers are left | 450; 1,504 | 335; 1,504 | 357; 1,504 | The same | The same |
| The last three together | 222; 1,136 | 251; 336 | 231; 192 | 209; 16 | 52; 16 |

The second row was chosen. It halves the worst count, and slows only turns that already take minutes. Ties go to the quickest, so a history whose chains are alike is thinned as before. The variants that were not chosen were switches of an experiment, and are not in the history.
One segment for each point would write up to 32 MB again at every join, which was not measured.

So **a full history takes 120 to 1,300 znodes, and about five for its pages,** or 55 to 560 KB of heap. For 40,000 that is 2 to 23 GB, and about 9 GB for an agent with layers of 2 MB.

**They do not fit the 4 GiB that the manual advised,** which has room for about 100 objects each, and the manual now gives the figure for histories. No row gets there. The newest 24 points alone have about 100 checkpoints, each with a layer, and thinning those would break the 30 s for a recent turn.
What is left to try changes the store: one znode for an object, which needs store nodes to collect garbage by names, or a closed point's layers packed into one object, which the pager, the audit and the deleter would have to learn. Each could halve the count or better. [Names have since been packed](packs-of-names.md), and now they fit.

## What is left

- After each checkpoint the leader lists the program's objects, and store nodes' index answers with a whole bucket: 2,500 names when there are ten million. The scan and the audit each list all names every five minutes. This is arithmetic, and was not run. Deleting by the difference of two records would end the first, but would leave unreported uploads to the scan, which takes hours with many sleepers.
- A checkpoint's review and its list of what to keep still walk all points. That is half a millisecond at 64, and up to 15 at a thousand.
- The record still lists a history's rewinds, at a few bytes each.
- A long sleeper's pages are in each controller's memory, compressed: 14 KB for a full history, where its JSON was 60.
