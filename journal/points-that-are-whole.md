# Kept points that are whole in themselves

**The problem.** An independent review found five ways in which a way back was gone within its day, or a listed turn could not be reached. Each kept point leaned on something with a shorter life:

| It leaned on | Which went |
|---|---|
| A place among the last two hand-overs | At the second failed fix |
| A revision's number, for its spec, if it had no records | After ten deploys |
| Recovery's lineage, for the past of a fork or a rewind | At the second checkpoint |
| A place among 64 points | After 64 upgrades |
| A program that had not ended, and a store that was back within 15 minutes | At an exit, or in an outage |

**The design.** A point has all that its replay needs. It always has a segment, if only for its spec. It keeps the `Parent` that its lineage began with, whose spans are copied to segments like its own.
Those segments are objects of the program that keeps them, since a fork's parent may be removed, and then has no counter of serials to protect a write that is under way.
The same copying frees the fork that a rewind leaves from the journal, so no new form of the past was needed for that.

A point with a parent in which no turn begins lets that parent go. Otherwise each fork with a history would keep a second heap, and another program's records, for all of `keep`.

## A turn from before the first checkpoint

| Option | Verdict |
|---|---|
| Take a fork's first checkpoint before its first input | It covers the common case, and not a failover before that checkpoint is stored. To hold input until then would stop the program in an outage of the store. |
| Have the copy replay the parent, and store a checkpoint at chunk 0 | A whole heap more for each rewind. The layer would also be older than the newest that is named, which the deleter may condemn before any record names it. |
| Name an earlier point of the same archive | A fork's parent is not in its archive, and points would have to go in an order of their dependence. |
| **Keep the parent in the point** | Chosen. A few seconds of records may be copied twice. |

## Bounds

Ways back no longer count against `size`, since ten of 100 MB would have pushed out a whole history. They have a bound of their own, 16 GiB or 128 KiB of the record, past which an upgrade is refused.
A rollback is not. Past 256 KiB it makes no further way back to the code that it is leaving, because a record must fit one commit.

A history's points are bounded by the record's compressed size, 256 KiB, and not by a count. Thinning still aims at 64.

**Cost.** Each upgrade keeps a whole checkpoint for a day, where there were two in all, and a stopped program keeps them too. A record may be 256 KiB, where 64 points took about 19 KB.

## What is left

- A history with over about 1,000 upgrades and rewinds loses its oldest turns. The list has since [left the record](points-in-pages.md), and the bound stays, since one commit may have to write every page.
- A rewind to the first turn after a rewind, again and again, makes each such point's chain of parents one longer.
