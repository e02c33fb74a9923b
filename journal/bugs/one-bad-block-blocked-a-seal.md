# One bad block kept a log from ever being sealed

**How it showed.** After a restart of the whole cluster, with the last block of one journal node's entry log zeroed, no program ran. All
three nodes were up, and two had every entry. `status` asked for "all three" journal nodes.

**The cause.** A fence also reads the ledger's last entry, so that node answered it with an I/O error. Recovery took that for no answer,
and since all three had restarted, it needed all three. Repair would have overwritten the entry, but only in a closed ledger.

**The fix.** A node that answers with a disk error is still read, and an entry that it cannot read counts as one that it may have
forgotten. It may not be fenced, so the ledger ends only where both others lack an entry. With two such nodes recovery waits, since the
errors may pass. `status` now gives the error that the last attempt at a seal ran into, in place of a guess. The same damage in the
embedded journal is in [another entry](embedded-stores-took-damage-for-their-end.md).

**Tests.** `one_damaged_entry_log_does_not_keep_a_ledger_open_after_all_three_bookies_restart`, and `one_disk_that_gives_errors_counts_as_lacking_but_two_do_not`.

**Cost.** None that is known. A ledger of the embedded journal whose first entry is damaged still cannot be sealed, since only that entry
says where in the log it starts; `status` names it.
