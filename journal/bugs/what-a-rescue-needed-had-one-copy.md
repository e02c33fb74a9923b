# What a rescue needed had one copy, and was given up

**Found by** an independent review of the core.

**How it showed.** New code failed just after an upgrade, or a fork failed before its first checkpoint and its parent was removed. Executors deleted their good copies of the layers that a rescue needed, so one flipped bit in the store lost the state.
And if the old code's layer was only away for a while, the leader struck it from the record, so putting it back did not help.

**Cause.** A failed program kept a standby only if its latest checkpoint had layers. A lost refuge was dropped like a lost fallback, once the latest checkpoint was found sound, which an empty one always is.

**Fix.** It keeps a standby if its history names any layer of its own. Former holders keep a failed fork's parent's layers while they have room, and are asked to mend them, by the same rule as a long sleeper's. The refuge of a program that has ended is never dropped, and `status` reports its loss.

**What failed.** Relying on former holders for the old code's layers too passed the leader's test, but real executors still ended up with no copy. A removed parent cannot have a standby, since it has no record that could name one.

**Tests.** `files_that_only_a_rescue_needs_stay_and_mend_the_store` and `a_failed_programs_refuge_is_waited_for_while_the_store_lacks_it`.

**Cost.** Spare room in caches, until `rm`.
