# Backups in a folder called `index` broke the list of those above it

**Found by** an independent review of backups.

**How it showed.** `backup list` and `backup restore` of a place failed with "another key", once a second place had been made in its `index`.

**The cause.** Every key under `index/` counted as a backup's id, however deep.

**The fix.** An id has no slash.

**Test.** `a_backup_is_secret_and_is_restored_only_if_it_is_whole`.
