# Programs step back in silence if every disk that has an entry goes back

**Found by** reasoning, for [two journal nodes](../old-and-empty-journal-disks.md) and for [the embedded stores](embedded-stores-stepped-back-after-a-power-cut.md).

**How it shows.** `known-issues/disks_that_all_go_back_set_programs_back_in_silence.py` copies the journal's disks after a counter has answered 5, lets it answer 10, kills every node and puts the copies back. The counter answers 6, under a green `status`.

**Why it has no fix.** The entries are on no disk any more. Nor can the loss be seen: every disk is as it would be had the power failed when the copies were made, and then 6 is the right answer. To tell the two apart, each entry would have
to be synced to one more disk before it counts. That is a larger quorum, which five copies already offer, and the same fault on one more disk defeats it.

**What was fixed.** No test noticed if the embedded stores left a sync out. `an_entry_is_synced_and_then_its_count_before_it_is_acknowledged` and `a_commit_is_synced_and_then_its_name_and_its_mark_before_it_is_acknowledged` now do.
Damage to their one copy still makes programs `diverged`, which is the report of a loss that nothing can repair.

**Not tried.** A metadata node's virtual machine that is restored with its memory. No process restarts, so no check of its disk runs. Showing that takes virtual machines.

**This verdict was wrong** unless every other disk and process forgets too. [The loss is now reported](../marks-of-logs.md).
