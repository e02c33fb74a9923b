# The dashboard named no revisions

2027-01-10. Found by an independent review, in Chromium.

**How it showed.** Promote shipped a canary that was deployed while its dialog was open, and then said "done" with half the programs on the old code. No page showed a program's revision, or where a rollback would go. A rewind's dialog did not say that it would bring withdrawn code back. Refusals advised flags of the command line.

**Cause.** Each button sent the command line's request, which means "whatever is current now", and took the answer for the end of the rollout.

**Fix.** Each dialog names the revision that programs will get. The request carries it, and the leader refuses if they would get another. That is a field of its own, since `to` would also vouch for code that some programs have never run.
The table and a program's page show its revision, a rewind's dialog names the code, and advice names buttons.

**Test.** `the_dashboard_counts_programs_by_revision_and_rolls_an_app_back`, in a browser. It does not cover the rewind's dialog.
