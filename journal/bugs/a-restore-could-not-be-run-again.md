# A restore could not be run again after its longest step had begun

**Found by** an independent review.

**How it showed.** After Ctrl-C at "compiling modules", the same `backup restore` said that the cluster was not empty, and advised a new one. The restore had in fact succeeded.

**Cause.** The last step forgot which backup was being restored, and the command waits for the modules only after that.

**Fix.** The settings keep the id of the restored backup. For that id the command sends nothing, waits for the modules and prints its summary.
The first command that changes a program, an app or a secret forgets the id, so that a restore weeks later does not claim to have brought the old state back.

**Test.** `a_restore_that_has_finished_can_be_run_again_until_something_is_changed`.
