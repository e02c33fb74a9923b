# A rollback revived a program that had failed before the release

**Found by** an independent review.

**How it showed.** A program had failed, had been rescued by a fork, and was kept to be looked at. A later release changed `memory`, and was rolled back. The rollback rewound the old program and ran it. An answered input was dropped, and its timer made the fork's payment again.

**Cause.** Any failed program that lacked the target's limits was taken for one that the release's had killed, though the rollout had only just given it those. [The earlier fix](a-rollback-kept-the-bad-releases-limits.md) knew of this, and called it a cost.

**Fix.** A record says whether its program failed under the limits that it has. A rollback brings it back for its limits only if so, and only if no revision that still stands gives its code those. Any other gets the limits, stays failed, and is named. So does one that failed under 0.5.0.

**Test.** `a_rollback_leaves_failed_a_program_that_the_release_has_not_killed`, and the model of the random sequences, which had the same mistake. The test was not run without the fix. The review's script was.
