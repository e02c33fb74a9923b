# A deploy closed the way back

2027-01-10. Found by [an independent review](../review-of-releases.md).

**How it showed.** After a release that emptied conversations, any further deploy made the bad revision the one that `rollback` goes to. No command reached the state from before it.
And on the manual's own path, where a dry run is followed by a second deploy that only adds `[upgrade]`, a rollback went to the first of those two, changed nothing, and reported success.

**Cause.** An app had one way back, which each deploy moved.

**What was rejected.** Moving the way back only at a rollout. A good release followed by a bad deploy, and a bad release followed by a deployed fix, leave the same records, and need different answers. So the user must say which it was.

**Fix.** `rollback --to REVISION` names any earlier revision that is kept. A deploy that changes only `[upgrade]` leaves the way back alone, since going to the revision that it replaces could change no program.

**Tests.** `a_rollback_that_names_its_revision_reaches_the_state_from_before_a_failed_fix` and `a_rollback_passes_over_a_revision_that_differs_only_in_its_plan`.

## What is left

Without `--to`, a rollback still goes to a revision that was never rolled out, if a program was started on it. That is "the revision before", as the command promises. It could refuse instead when programs came from different revisions, but so would then most rollbacks of an app that is deployed daily.
The dashboard's button takes no revision.
