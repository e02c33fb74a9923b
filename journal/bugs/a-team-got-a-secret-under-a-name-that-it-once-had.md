# A team got a secret under a name that it once had

**Found by** an independent review of the operator's tools.

**How it showed.** An operator took a team's `KEY` over with `--app`, and later ran `secret rm` and `secret set`. The team's server was sent the new value.

**Cause.** A new secret went to the first app that had named it. The guard against that remembered only who had changed it last.

**Fix.** A new secret that a manifest already names needs `--app` if the cluster has any token for some apps, or if such a token has ever set or named it.
Keeping the old note for longer misses a secret that the operator gave to the team. Asking only whether there are such tokens misses a team whose tokens have ended while its app runs on.
Binding by a *later* deploy stays, since a team cannot name a secret that is not its own.

**Cost.** On a cluster with teams, `deploy` followed by a plain `secret set` is refused.

**Test.** `a_teams_app_that_once_had_a_secret_does_not_get_a_later_one_of_that_name`.

**After a review of the fix.** An app that a team had deployed under 0.4.0 left no note, so it still got the secret once the team's tokens were gone, as they are after a restore.
In a cluster whose manifests named secrets under 0.4.0, any app may now be a team's (`an_app_that_an_earlier_release_deployed_may_be_a_teams`).
