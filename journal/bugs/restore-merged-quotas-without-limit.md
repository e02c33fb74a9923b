# A restore merged quotas without a limit

**Found by** reading the code, after `quota set` had been given its limit.

**How it showed.** It was not seen on a running cluster. All quotas are in one record, which must fit one commit, and a new cluster's own quotas together with a backup's could be twice the limit.

**The cause.** The restore wrote to the record without the check that `quota set` makes.

**The fix.** The step is refused before it changes anything, and can be repeated once the cluster's own quotas are removed.

**Not chosen.** Dropping what does not fit, which would lift limits in silence. Refusing a backup that is over the limit by itself: 0.4.0 could store one, and it could then never be restored.

**Tests.** `a_restore_is_refused_while_the_clusters_own_quotas_do_not_fit_beside_the_backups`.
