# A canary brought back an old `[lifetime]`

2027-01-10. Found by an independent review.

**How it showed.** A canary that changed only `[upgrade]` put the release before the present one back in force. New programs got its code, and its `[lifetime]` deleted a stopped program.

**Cause.** One field meant both where a rollback goes and what a canary is tried against, and a deploy that changes only the plan leaves the first alone. Making the current revision a canary had the same effect.

**Fix.** A canary records its own baseline. The app's settings stay those that were in force. New programs outside the share get the code before only if the canary's code has not been rolled out and programs still run that, as after a deploy for a dry run. A rollback of a canary goes to its baseline.

**Tests.** `a_canary_never_brings_back_the_settings_or_the_code_of_a_release_that_is_over`.
