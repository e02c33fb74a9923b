# A restore could not be run again after its longest step had begun

**Found by** an independent review.

**How it showed.** After Ctrl-C at "compiling modules", the same `backup restore` said that the cluster was not empty, and advised a new one. The restore had in fact succeeded.

**Cause.** The last step forgot which backup was being restored, and the command waits for the modules only after that.

**Fix.** None yet.
