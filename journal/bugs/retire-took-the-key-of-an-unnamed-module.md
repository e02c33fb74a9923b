# `key retire` dropped the key of a module that was about to be named

**Found by** an independent review of backups, as a lead from reading.

**How it showed.** In the leader's rig, `key rotate` and `key retire` dropped the old key while a deploy or a restore had stored a module under it. The command then named a module that nobody could read.
After a restore that is every program of that module, and a restored cluster cannot be restored into again.

**The cause.** A census reads all layers, but only the modules that records name, since a deploy makes the others again. A deploy stores its module before a compile that may take minutes, and a restore stores all objects before any record.

**The fix.** A deploy's reservation remembers the key that was current, and a census counts that key as used. During a restore every key counts.

**Not chosen.** Reading every module in the store. An unused one would then hold its key until it is collected, and a put that is still on its way would be missed all the same.

**Test.** `no_key_is_retired_under_a_module_that_is_stored_and_not_yet_named`.

**Cost.** A deploy that has failed keeps its key from retirement for up to 15 minutes.
