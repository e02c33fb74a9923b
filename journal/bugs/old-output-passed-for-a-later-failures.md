# Output that 0.4.0 had stored passed for that of a later failure

**Found by** an independent review of stored output.

**How it showed.** 0.4.0 stored a failed program's console. The program was retried, and failed again while the store was out. `logs` then showed the first output for good.

**Cause.** A console of 0.4.0 names no epoch. The leader accepted it for any program that had failed, and for one whose retry had left the last eight incarnations, since an executor of 0.4.0 cannot rebuild a console.

**Fix.** Once every executor can, such a console is rebuilt if the program has been retried, or may have been. While an executor of 0.4.0 is left it is still accepted, as 0.4.0 would, or `logs` could wait for the whole roll.

**Test.** `the_output_that_the_last_release_stored_of_a_failure_does_not_pass_for_that_of_the_next`.

**Cost.** One replay for each such program.
