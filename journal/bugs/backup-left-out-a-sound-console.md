# A backup left out a console that was sound

**Found by** an independent review of backups, by reading.

**How it showed.** It was not seen in a cluster. Any 404 or 409 for an ended program's output made the backup succeed without it, such as the one for an object that only a newer build can read.

**The cause.** The command took the kind of a refusal for the store's own verdict.

**The fix.** It leaves a console out only if the refusal is the store's word that this very key is missing or corrupt. Anything else fails the backup.

**Not chosen.** A new kind of refusal, which a leader of 0.4.0 would not send.

**Tests.** `a_console_is_left_out_only_if_the_store_has_lost_it`.

**Cost.** The wording of two errors is now part of the API, and that test holds it.
