# One executor's bad mount was blamed on the store

**Who found it.** An independent review of [the fix for unreadable objects](an-unreadable-object-passed-for-an-outage.md).

**How it showed.** Every read of data gave `EIO` on one executor. `status` named sound objects to put back from a backup, and `events` said that the store had lost some, and then that they were restored.

**Cause.** An object is at fault if another can be read. That other was an empty file, whose reading touches no data. And the leader announced one executor's word at once.

**Fix.** In a store of files, the trial object has contents. That alone would not cover a mount that fails on only some objects, or has the trial in its cache.
So one executor's report now makes an object only suspected. It is kept, checked and repaired as a damaged one is, and `status` says that others are trying to read it.
The store is blamed once a check or a listing finds the damage, or the object is written again, or nobody has read it within 5 s and the time that its size takes.

**Rejected.** A new kind of report would have needed a format level. A green `status` during the suspicion would have been false whenever the damage is real.

**Test.** `the_store_is_blamed_for_a_failed_read_only_if_no_other_executor_reads_the_object`.

**Cost.** A bad sector is named 5 s later. A leader that takes over during a suspicion inherits it as damage.
