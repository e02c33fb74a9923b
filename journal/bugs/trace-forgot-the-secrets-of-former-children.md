# `trace` forgot the secrets of former children

**Found by** two independent reviews.

**How it showed.** A server repeats a child's key, the child passes the answer on, and the parent's trace masks it. The same turn showed the key once any of these had happened:

- The child was removed, and the key was its own.
- A release of the parent dropped the rule for the child's app. So whoever could deploy the parent could unmask another app's secret that was still in use.
- The child's app was removed, and then the secret.

**Cause.** What to mask in a past was derived from the present: the present descendants, the present rules, and the apps that are deployed.

**Fix.** The apps of a program's descendants count whatever its rules say. When a child is removed or adopted, its parent's record of access takes over the fingerprints and the apps of that whole subtree, and so does a fork's when it is made. A removed app's fingerprints stay for as long as such a record names the app.
A fingerprint of a descendant's that there was no room for now refuses the parent's older turns too, as the program's own always did.

| Not chosen | Why |
|---|---|
| Mask every secret of the cluster in every trace | Any team could then test guesses at another's whole secret, thousands in one message. |
| Keep every removed app's fingerprints | The record is bounded, and the apps with most give way. Apps that come and go would wear away the living ones'. |

**Tests.** `a_parents_trace_masks_the_secrets_of_descendants_that_are_no_longer_its_own`, which failed without the fix, and `a_parents_trace_masks_the_secrets_of_a_childs_app_whatever_becomes_of_its_rules_and_that_app`, for which the review's script had failed.

**Cost.** One small write when a parent first loses a child of another app, and one for each child that had secrets of its own. A parent that has had over 256 of those cannot have its oldest turns read. A change of a secret walks the records of access once for each removed app that is still named.
