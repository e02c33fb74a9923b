# A restored family contradicted itself

**Who found it.** An independent review of backups. The manual had the second half as a limit.

**How it showed.** A restored parent's `PUT` of a child got a 204, each call to it a 404, and its `DELETE` a 204 that removed nothing. The other way round, a parent could remember
a call that its child had not had, or a child that was not in the backup.

**The cause.** Records were read a page at a time, and the ends of the logs were found after the last page. So a running program was copied as of the end, and one that was a long sleeper,
or moved, as of its page. A parent that was behind its child counted its effects again from a lower number, and the leader took each for a late copy of a request from before the child's start.

**The fix.** A page brings the whole family of each program in it. The command finds the end of the parent's log, then those of its children's, and so on down, and reads the page again. If no member has come,
gone or moved, the family is taken with its spans closed there (`backup/families.rs`). Otherwise it is copied again. Children that it starts later are left out. A child can still be a few calls ahead, so a restore
also forgets the keys by which the leader tells late requests. No request of the original's can reach the new cluster.

**What was weighed, and not built.** Cutting each page's logs as it is read puts parents before children, as ids do. But a parent would then remember every child that it removed before the child's page was read,
and short-lived children are the common kind. Holding removals back during a backup would pause their parents.

**Tests.** `a_parent_is_copied_before_its_children_and_with_just_those_that_it_had_then`, `a_page_of_a_backup_brings_the_children_that_later_pages_would_have` and
`a_restored_parent_that_counts_its_effects_again_reaches_starts_and_removes_its_child`.

**Cost.** No stored format changes. A page with a running parent or child is read twice, and their executors are asked once for each generation. The command keeps relatives' records in memory until their pages come.

**What it does not cover.** A family that changes in each of 100 tries in a row is taken as it is, since no program may prevent a backup. A rescue that takes over children which have been copied already is copied apart from them.
