# Data was deleted because one metadata server did not mention it

**How it showed.** [One bad block](one-bad-block-on-a-metadata-node-lost-programs.md) left a hole in one server's tree. Store nodes
that asked it deleted the files of the ledgers in the hole. A controller that took over through it did not know the programs in the
hole, and had executors discard their copies.

**The cause.** Absence was the signal to delete, for store nodes, journal nodes and the controller alike, and a read is answered by one server.

**The fix.**

- **Bookies need a tombstone,** which whoever deletes a ledger writes. Data that has neither metadata nor a tombstone is an *orphan*: its
  writer died, or the bookie was away for longer than tombstones last. It goes once it has been one for six hours, and only if a follower and
  the leader, of the bookie's own cluster, both lack it. The leader takes no clients, so it is asked by a write that fails if the node exists.
  Asking both followers would have stopped all deletion while a metadata node is down.
- **The controller needs all its records.** Every commit rewrites the lease, which now has a checksum of all records. A controller whose
  records do not add up to it does not lead, and says why. This one rule covers trimming logs, purging the store, discarding cached
  layers and modules, and handing out ids. `--trust-metadata` overrides it.

[What deletes what](../what-deletes-what.md) lists every place.

**Tests.**

- `a_collection_takes_what_was_deleted_and_leaves_what_is_merely_not_mentioned`, and `orphans_go_after_their_grace`
- `a_collection_leaves_a_ledger_that_is_merely_missing_from_the_metadata`, and `a_ledger_that_is_missing_from_the_metadata_goes_after_its_grace`
- `a_controller_that_is_shown_too_few_records_deletes_nothing_and_leads_once_they_are_back`

**Cost.** Orphans take up their space for six hours, counted again from each start of their node. The store's index keeps the last 16,384
tombstones, and any of the last 90 s, and so makes one more node and one more removal for each deletion. Deleting one of the journal's ledgers takes two
more requests. None of this was measured. The lease has a new field, and the fixtures were written again. A record that is changed by hand stops
controllers from leading until one is given `--trust-metadata`.

**What it does not cover.** If every metadata node is put back to the same old backup, the records add up. Bookies then keep the newer data for six hours.
