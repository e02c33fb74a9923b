# A sleeper's deleted files stayed in executors' caches

**Who found it.** An independent review of the fix that took deleted files out of the store.

**How it showed.** A program deleted 60 MiB of files, slept, and was put away. The store then had 8 KB of it, and each of three executors 60 MiB.

**Cause.** A holder merges neither its last part nor across a stored checkpoint, and counts on later captures to move both on. A sleeper has none. A long sleeper's files are then left as they are, with its fallback among them.

**Fix.** A holder whose program rests on its saved checkpoint makes one base of the chain, if that is over twice the store's copy and 4 MiB. The fallback's parts stay for as long as it is named.
The leader drops a fallback of that size, on the usual proof, before it puts the program away.

**Rejected on paper.** One more checkpoint after a large deletion would wake the sleeper, and displace a fallback that a rescue may need. Discarding a long sleeper's large files would leave the store with the only copy.

**Tests.** `what_a_sleeper_has_deleted_leaves_every_holder_with_its_fallback_and_no_sooner`, `a_sleeper_is_put_away_only_once_its_holders_may_drop_a_fallback_that_is_mostly_deleted_files`.

**Cost.** One merge on each holder, and such a sleeper is put away one offer later. A holder that is down meanwhile keeps its files until it needs the room.
