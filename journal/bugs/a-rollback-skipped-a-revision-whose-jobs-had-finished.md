# A rollback skipped a revision whose jobs had finished

**Found by** an independent review.

**How it showed.** Revision 1 was fatal and left a failed program. The jobs of revision 2 all exited with 0. A rollback of revision 3 then went to 1.

**Cause.** A rollback passes over a revision that no program has run. That was judged by the programs that had its code at the next deploy.

**Fix.** A revision is saved as untried until a program is started on its code or upgraded to it, which costs one write of its app. What 0.5.0 stored counts as tried.

**Test.** `a_rollback_stops_at_a_revision_whose_programs_have_all_finished`. It was not run without the fix. The review's script was.
