# Effects that an operator had held back were sent after all

**Found by** an independent review of upgrades and forks. The journal had admitted the second case.

**How it showed.** A held fork's payment was refused, and the fork exited on the 403. Its rescue began before the payment, was not held, and paid.
After a restore, `release --all` also released the forks that had been held in the original.

**Cause.** Both looked only at whether the program was held now.

**Fix.** A rescue is held if it begins before a release. It is also held if its parent may have sent effects since, and a rehearsal of the fork makes any call by itself.
A restore notes that a program was held already, and `release --all` and `--app` name it and pass over it.

**Rejected.** Holding every rescue that lists an effect would hold most of them, though the input that caused the effect is left out.

**Not fixed.** A program that makes a refused request again after its release makes a new effect, and that is sent. Nothing tells it from a later request that is wanted.

**Tests.** `a_rescue_that_begins_before_a_release_is_held` and `a_restore_tells_the_programs_that_were_held_in_the_original_from_the_rest`.

**Cost.** One more rehearsal.
