# A damaged size can cost a journal node the rest of an entry log

This bug is open. It costs one copy of three, until the next scrub.

**How it shows.** An independent review changed the size that precedes entry 50 of 100 in a journal node's entry log, and had the log compacted. The node could then serve the first half of the ledger
and not the second, and no copy was in doubt, so `status` would have been green. The next scrub put the copy in doubt, and repair restored all 100 entries. A ledger is scrubbed once an hour.

**The cause.** BookKeeper walks a log from one size to the next. At a size that leads past the end it stops without an error, and the compactor deletes the file, of up to 32 MiB. The index still points there,
so a read gives an error, which no seal takes for a reliable "I lack it".

Two more effects have that cause:

- A size that exceeds the node's memory ends the whole round of compaction, and the file stays. By the source, that recurs until the entry's ledger is deleted, and logs that come later in the round are not compacted meanwhile.
  Logs with no live entry are still deleted.
- By the source, the log that was open at a crash is walked in the same way to learn which ledgers it holds. It can then be deleted, with no compaction, while ledgers behind the damage live.

**Why it is left.** Keeping the file while the index points into it is not enough. The entries behind the damage still read, so repair would never move them, and each minute's attempt would copy those before it
again, into space that is freed only with their ledgers. A fix has to move the entries that the index names, and the index is ordered by ledger, so that takes a pass over all of it. That has not been tried.

**Test.** `expected_failure_a_damaged_size_in_an_entry_log_costs_no_other_entry`.
