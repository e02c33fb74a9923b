# A fork sent the cluster's secret in place of its parent's own

**How it showed.** The parent sent its user's token, and its fork sent the operator's.

**Cause.** A program's own secret goes before the cluster's, and a fork had none of its own.

**Fix.** For each of its parent's own secrets, a fork gets one that may go nowhere. Its effects that need it get a 502, which says what to do.

**Tests.** `a_fork_sends_neither_its_parents_own_secret_nor_the_clusters_in_its_place`.

**Cost.** One more record for such a fork. An anchor that cannot reach a controller does not hear of it, as with any program's own secret.
