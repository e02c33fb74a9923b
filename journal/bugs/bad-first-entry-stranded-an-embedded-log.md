# One bad bit at the start of an embedded ledger stranded all of an executor's programs

**How it showed.** After a restart the log could not be sealed, so not even sleepers, which needed nothing from it, ran again.

**The cause.** A ledger's first entry says where in the log it starts, and until the ledger is finished nothing else does.

**The fix.** The ledger's `acknowledged` file has a second copy of that entry, and either will do.

**Test.** `a_ledger_whose_first_block_is_bad_is_sealed_and_its_later_entries_are_read`.

**Cost.** 29 bytes for each ledger, in a write that is made anyway.
