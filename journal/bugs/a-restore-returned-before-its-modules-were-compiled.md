# `backup restore` returned before its modules were compiled

**Found by** an independent review of the operator's tools.

**How it showed.** `backup restore` and `release` succeeded, and programs served nobody for 160 s on overloaded cores.

**Cause.** Executors of the new cluster compile each module. The restore's last step waited only for its commit.

**Fix.** That step waits as `deploy` does, until every responsive executor has loaded each module that it is told to load (`cluster/restoring.rs`). The command allows 300 s more for each app.
If that runs out, it says that the backup is restored, and which executor is not ready. `release` needs no wait of its own, since it comes afterwards.

**Rejected on paper.** Waiting before the last commit would let one module that cannot be loaded keep all programs from running.

**Test.** `a_restore_succeeds_only_once_executors_have_loaded_its_modules`.

**Cost.** The command takes as long as the compiler. No program starts later than before. If it is interrupted in that wait, the restore is over, and a second run is refused.
