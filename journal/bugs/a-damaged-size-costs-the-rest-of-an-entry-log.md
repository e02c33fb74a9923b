# A damaged size cost a journal node the rest of an entry log

**How it showed.** An independent review changed the size that precedes entry 50 of 100 in a journal node's entry log, and had the log compacted. The node could then serve the first half of the ledger
and not the second, and no copy was in doubt, so `status` would have been green. The next scrub put the copy in doubt, and repair restored all 100 entries. A ledger is scrubbed once an hour.

**The cause.** BookKeeper walks a log from one size to the next. At a size that leads past the end it stops without an error, and the compactor deletes the file, of up to 32 MiB.
Three more effects are of that kind:

- A size that exceeds the node's memory ended the whole round of compaction, each time.
- The log that was open at a crash is walked to learn which ledgers it holds. It could be deleted, with no compaction, while ledgers behind the damage lived.
- Any other log ends in a list of its ledgers, which has no checksum. A wrong ledger there had the same effect.

**The fix.** `plugins/bookie/CheckedLogs.java` verifies every entry's checksum when a log is closed or found at a start, and again before it is compacted. A checksum that holds also confirms the size. The list of ledgers is not used.

If any of the log is unsound, as a torn tail is too, the index says which ledgers it holds and which entries to move. Such a log is deleted only once the index has no live entry in it.
If one of those entries cannot be read, nothing is moved, so the attempts take no space. The log then stays until repair replaces that entry, after the next scrub at the latest, or its ledger is deleted.

**Tests.** `a_damaged_size_in_an_entry_log_costs_no_other_entry` runs BookKeeper's compactor on each kind of damage, and `a_bookie_keeps_the_entries_behind_a_damaged_size_through_a_compaction` runs a whole node. Both fail without the fix.

**What a review found.** BookKeeper frees the index at a shutdown without waiting for its collector, so at first a node that was stopped while it checked its logs could crash in RocksDB. A shutdown now waits for a pass
over the index, and no other begins (`a_collector_that_outlives_a_shutdown_keeps_away_from_the_closed_index`). One node was then killed or stopped 87 times under writes, deletions and compaction, with torn tails added
to its logs. After each start it alone served every entry of a live ledger that it had acknowledged.

**Cost.** No format changes. Each log is read once more after it is closed, once after each start, and once before a compaction, on the collector's thread and with no throttle. From the page cache, 32 MiB
took 35 ms with payloads of 100 bytes, and 6 ms with 4 KiB. Under `crash-at-peak`, journal nodes [used no more CPU](../benchmarks-up-to-0.3.0.md#what-the-fixes-of-030-cost). A start on a large, cold disk was not measured. An unsound log takes a pass over the index for its ledgers, one for each attempt to compact it, and one to delete it.
A pass over 2 million entries of 40,000 ledgers took about a second, and holds no lock that writes need.
The index is reached through two of BookKeeper's private fields, and a node does not start without them.

**What it does not cover.** The damaged entry itself is found only by a scrub, as any other is.
