# A resuming user was spliced onto a restored history

**Found by** an independent review of backups.

**How it showed.** A user with a JWT took its answer up at a cluster that was restored from a backup, and read on at the same offset of another history, with no error.

**Cause.** To the restored program its anchors had only died, so its users were absent, and a claim is checked only by its offsets.

**Fix.** A program that goes live from a backup breaks every resuming connection, and keeps its name. The records for that exist at every level: an absent user is given a stream at no anchor, and that is reset.

**What was rejected or failed.** A new record would be plainer, but would leave clusters at level 2 with the bug.

**Tests.** `no_connection_of_the_original_is_taken_up_at_a_program_from_a_backup`.

**Cost.** Three small records for each absent user.
