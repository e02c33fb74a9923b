# A rule for children came to mean another team's app

**Found by** an independent review of the operator's tools.

**How it showed.** Once another team had deployed `worker`, a rule for `Worker.app.driftwood` started children of theirs, which sent their secret.

**Cause.** A host's name has no case, and an app's has. The clash was looked for only when the parent's app was deployed.

**Fix.** A new app is refused if its name differs only in case from another app's. That would leave the time before `Worker` is deployed, so names in tokens count too.
Where such a pair exists already and there are teams, no child of either is started.

**Cost.** One of such a pair must be deployed under another name.

**Test.** `no_app_can_pass_for_another_in_a_rule_for_children`.
