# A busy family held up every backup, and could be copied torn

**Found by** an independent review of backups.

**How it showed.** One parent with 16 short-lived children made `backup create` take 19 s or more in place of 1 s. After 100 tries the family was copied as it was, so a restored parent could remember a child that the backup lacked.

**The cause.** The copy counted only if no member had come, gone or moved meanwhile, and nothing made that come true. Each reading of the records also waited for a moment in which no member was being saved.

**The fix.** The records are read again after each generation's logs, so a child's record is always newer than its parent's cut, and a move needs no second try.
If a member has come or gone, the command has the leader defer that family's starts and removals during the next try. That is only in the leader's memory and lapses after 10 s, since the comparison of the records still decides.
A reading waits only while a changed spec is being saved. No family is copied torn: after 1,000 tries the backup fails.

**Not chosen.** Keeping removed children's records for the backup: nothing says which of them the parent knew at its cut. Freezing every family from the start: most never need it.

**Tests.** `a_family_that_never_rests_is_copied_whole_at_the_second_try`, which replaces one that accepted a torn copy, `a_frozen_family_gains_and_loses_no_child_until_its_backup_thaws_it_or_falls_silent` and `a_backup_waits_for_no_commit_that_leaves_the_spec_as_it_is`.

**Cost.** A busy parent's `PUT` or `DELETE` of a child waits for a few round trips of the command, or for 10 s if that is killed just then. Calls to children never wait. The API has one more route.

**In a roll,** the next review showed, a follower of 0.4.0 answered the new route with a 404, which failed the backup. The copy now goes on unfrozen, and is checked as ever.
