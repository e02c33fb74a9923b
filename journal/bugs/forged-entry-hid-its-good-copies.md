# One forged copy of a journal entry hid the good ones

**Found by** reading, in [the design](../encrypting-what-is-stored.md).

**How it showed.** On simulated bookies, an entry that was changed along with its checksum made the read fail as corrupt, beside sound copies. A seal was worse: it wrote the last entries back to every bookie, as the quickest had given them.

**The cause.** The BookKeeper client chose a copy by its checksum, and only the journal above it could decrypt.

**The fix.** The journal can give the client a check, and a copy that fails it counts as damaged. A read uses it at a second try, and a seal always. An entry is corrupt only if every bookie has answered, and otherwise unavailable.
A seal never ends a ledger at an entry that failed the check, since a forged header would fail them all.

**Not chosen.** Reading again without each bookie in turn, which two forgers of five defeat. Checking every read, which would decrypt each entry twice.

**Tests.** `forged_copies_are_passed_over_and_an_entry_is_corrupt_only_if_no_copy_can_be_good` and `a_seal_spreads_no_forged_entry_and_cuts_off_none_that_fails_everywhere`.

**Cost.** A seal decrypts the few entries that it writes back, and needs the ledger's header first, which it was already reading meanwhile. Not measured.

**What is left.** A ledger's end is not authenticated, and [its header](forged-header-misled-a-seal.md) only by its entries. Scrub and repair go by checksums, so they do not replace a forged copy, and may make a lost one again from it.
