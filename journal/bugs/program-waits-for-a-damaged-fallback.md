# A program waited for a fallback that it did not need

**How it showed.** An independent review damaged both of a program's checkpoints, and cut its last owner off from the store. The standby repaired the latest
checkpoint, but the program stayed `recovering`. Likewise an idle program kept a fallback that store nodes had given up on, and so kept its owner's log from being trimmed.

**Cause.** Both waited until every layer of both lineages was repaired, or known to be lost. A layer is neither for as long as a holder cannot tell.

**Fix.** They wait only for the latest checkpoint. At first they still waited for the fallback to be read, which a second review showed to be for ever if the store has a bad sector there.

**Tests.** `a_program_whose_latest_checkpoint_is_repaired_does_not_wait_for_its_fallback` and `an_idle_programs_fallback_is_dropped_though_it_is_damaged_and_not_known_to_be_lost`.
For the bad sector, `a_program_whose_latest_checkpoint_is_repaired_does_not_wait_for_its_fallback_to_be_read` and `an_idle_programs_fallback_is_dropped_though_the_scrub_cannot_read_it`.

**Cost.** If the latest lineage is whole but cannot be replayed, it is tried again, every 8 s at length, until the fallback is repaired or lost.
