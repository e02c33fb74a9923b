# A fallback that was needed was dropped before every disk had been searched

**How it showed.** In an independent review, a program's latest lineage could not be replayed, and the store lacked a layer of its fallback. The last copy of that was on an executor that was down.
The fallback was dropped, and with it the only way to restore the program.

**Cause.** A damaged fallback was dropped once the owner and the standby had looked for it, as if the latest lineage were sure to do.

**Fix.** Unless the program is live, dropping it takes what giving a program up does: every executor has looked, and the store is the right one.

**Test.** `a_program_that_may_need_its_fallback_keeps_it_until_every_disk_has_been_searched`.

**Cost.** Such a program is tried again every 8 s until that executor is back or forgotten. A failed program keeps a lost fallback for as long.

**A bug that this fix caused.** Another independent review swapped the store just after its witness had been seen for a lost fallback. That sighting then counted for the latest checkpoint too,
and the program was given up, though the real store had it. Now the witness must be seen again whenever the set of damaged objects changes, which can put a verdict off by a round or two.
(`no_program_is_given_up_on_a_witness_that_was_seen_before_its_latest_checkpoint_went_missing`)
