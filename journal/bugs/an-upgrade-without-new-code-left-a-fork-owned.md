# An upgrade without new code did not make `NAME-left-N` an ordinary fork

**Found by** an independent review.

**How it showed.** `upgrade mine-left-2` succeeded, and `rm mine` still deleted the fork, against what the manual says.

**Cause.** Only a hand-over ended the pause by which such a fork is known, and the same code needs none.

**Fix.** An upgrade that names the fork clears its mark, and answers once that is saved.

**Test.** `an_upgrade_by_name_makes_it_an_ordinary_fork_even_with_no_new_code`. It was not run without the fix. The review's script was.
