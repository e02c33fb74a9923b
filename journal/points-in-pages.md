# A history's points in pages

**The problem.** A program's record held its whole list of kept points, so everything that saved a record [cost more with age](bugs/a-failover-cost-more-with-every-kept-point.md): a failover, a move, a checkpoint and a long sleeper.

## Where the list could go

| Option | Verdict |
|---|---|
| Only end the repeated encoding | 2,700 victims would still be 36 MB in 40 commits. |
| An index in the checkpoint store, with a pointer in the record | The plan at first. It is the only way to make the metadata's size independent of the points. But the index and the record would be two writes, with a crash between them. The deleter, the audit, a key's census, backups, rewinds and the test for room before an upgrade would each have to wait for a reading, and to cope with its failure. A checkpoint must put its spans somewhere in an outage of the store, so the record would need a second list anyway. One lost object would hide a whole history from the deleter. And it saves little: the list is 14 KB, and the znodes of the objects that it names are [200 KB or more](#znodes). Not built. |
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

## Znodes

Each object on store nodes takes two, and 840 to 975 bytes of a metadata node's heap, by [an earlier count](smaller-records.md). A full history names hundreds of objects.
