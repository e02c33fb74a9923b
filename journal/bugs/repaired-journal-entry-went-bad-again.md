# A journal entry that repair had replaced went bad again

**How it showed.** An independent review flipped one bit of an entry on a real journal node. Repair wrote a good copy and counted the ledger as whole. A moment later that node
served the bad copy again, and after a compaction it did so for good. So the entry had two copies under a green `status`, until the next scrub an hour later.

**The cause.** BookKeeper takes all copies of an entry to be the same. The read that found the damage left the bad bytes in its read cache, which a write does not clear. And
compaction moves every entry of a live ledger, and points the index at it, even if the index had a newer one. The scrub's test has simulated bookies, which do neither.

**The fix.** `plugins/bookie/CheckedStorage.java` caches no entry that fails its checksum, and compaction does not put such an entry in the place of a sound one.
At first it [took an error in reading for a bad copy](compaction-lost-a-sound-journal-entry.md).

**Test.** `a_bad_entry_that_repair_has_replaced_comes_back_from_neither_a_cache_nor_a_compaction`, which failed without either half. A log with a bad copy is now [compacted by the index](a-damaged-size-costs-the-rest-of-an-entry-log.md), which avoids the second as well.

**Cost.** A checksum for each entry that is read from the disk, and compaction reads back what it has moved. Neither was measured. The cache is one of BookKeeper's private fields, and a node does not start if that is gone.
