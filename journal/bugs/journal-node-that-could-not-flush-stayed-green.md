# A journal node that could neither flush nor read its entries stayed green

**How it showed.** Every read and write of one node's entry logs failed, while its write-ahead log was sound. It logged that each second and went
on acknowledging entries that it could not serve. `status` and its `/healthz` were green.

**The cause.** BookKeeper only logs a failed flush, and we doubt a node's copies only when it restarts.

**The fix.** A node whose flush fails exits, and says why (`plugins/bookie/ExitUnlessFlushing.java`). It is then down in `status`, and its copies are
checked when it is back. It does not wait for a second failure, since the
next flush can report success without having written those entries. A full disk is left to BookKeeper, which turns read-only and still serves.

**Test.** `a_bookie_that_cannot_flush_its_entries_exits`.

**Cost.** Such a node no longer counts towards a quorum. Damage that only a read would meet is still found only by a read or a restart: nothing scrubs the journal.
