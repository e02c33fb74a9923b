# The embedded stores took damage for their end

**How it showed,** each time under a green `status`:

- With the metadata's snapshot missing, the cluster started as a new one, and new programs overwrote the old ones' checkpoints.
- With two commits missing, new commits filled the hole, and a running program was forgotten.
- After a power cut, one bad block in the journal took a counter from 60 back to 28.

A bad block at the end of a ledger was noticed, but its log could then never be sealed, which stranded programs that had nothing in that block.

**The cause.** Both stores read until the first thing that was not there. The journal knew better only from `offsets`, which is never synced.

**The fix.**

- The metadata store first notes how many commits there must be: the highest in its directory, or the number in `committed`, which
  each commit writes once it is durable. If it cannot get that far, the error names the file, and no node starts. Putting the file back is enough.
- Each of the journal's records has its number, and says how many entries were synced before it was written. At a bad record the reader
  looks further. If a later record or `offsets` shows that it was synced, it is damage, and otherwise a torn write. A seal counts damaged entries, so the
  log keeps its length, and only programs that need those entries are stopped, with an error that names the ledger's directory.
- A ledger's file is always a multiple of 256 KiB long, so one that has been cut short is named too.

**Tests.**

- `a_missing_file_is_reported_by_name_or_not_needed_and_nothing_is_written_over_it`
- `damage_in_the_middle_does_not_shorten_the_log_even_without_the_offsets`
- `damage_to_the_last_acknowledged_entry_is_not_taken_for_a_torn_write`
- `a_file_that_is_cut_short_is_named_even_without_the_offsets_and_can_be_put_back`
- `a_gap_in_the_last_write_is_the_end_and_one_in_an_earlier_write_is_not`

**Cost.** A record is 8 bytes longer, and ledgers that an earlier build wrote cannot be read. Each call of the metadata store reads 16 bytes more, and each commit
writes them. A read that reaches a ledger's end looks through the zeros after it, and creating a ledger takes one more sync. None of this was measured.

**What it did not cover.** A power cut could lose the last seconds of `offsets` and `committed`, and with them the evidence of damage at the very end.
[A second sync for every write](embedded-stores-stepped-back-after-a-power-cut.md) has since closed that.
