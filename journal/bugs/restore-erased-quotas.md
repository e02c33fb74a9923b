# A restore erased the new cluster's quotas

**Found by** an independent review of backups. `quota set` and then `backup restore` both succeeded, and the quota was gone.

**The cause.** The restore replaced the whole table with the backup's.

**The fix.** It adds the backup's quotas to those that are there. Where both have one, the new cluster's stands, since it is the later word. Refusing the restore was the other way, and would have punished an operator for preparing the cluster.

**Test.** `a_restore_keeps_the_quotas_that_the_new_cluster_was_given`.
