# Going back gave a program a rule that had been withdrawn

**Found by** an independent review, in two forms.

**How it showed.** `upgrade --app --keep-code` took an egress rule from every program. After a later release and `rollback --rewind`, a program with older code than the target's had the rule again. So had a fork of a stopped program, or of `NAME-left-N`.

**Cause.** Older code was given the limits of its own revision, and not those that it had at its hand-over. And rollouts pass over programs that cannot run, whose specs a fork then copied.

**Fix.** A hand-over notes the first revision that had its limits, and a rollback gives those back if that revision still stands. Otherwise, as for a hand-over of 0.5.0, it gives the target's.
A fork or a rewind of a program that rollouts have passed over gets the limits that they would have given it.

**Tests.** `older_code_gets_back_the_limits_that_it_had_at_its_upgrade_and_not_its_revisions`, and `what_is_made_of_it_has_the_limits_that_rollouts_have_given_to_all_others`. They were not run without the fixes. The review's scripts were.
