# A fork of a program that was being removed had no past

**How it showed.** An independent review forked a program that had failed before its first checkpoint, and removed it meanwhile. If the executor answered
before the removal was saved, a fork was made whose history named none of its parent's journal.

**Cause.** The answer names a lineage by its checkpoint. A removal empties the history, and an empty lineage has the same checkpoint as a program's first.

**Fix.** The answer counts only if the parent still has its history, which the request was checked for already. Otherwise the fork is refused.

**Test.** `a_failed_program_that_is_removed_while_it_is_being_forked_leaves_no_fork_without_a_past`.

**Cost.** None.
