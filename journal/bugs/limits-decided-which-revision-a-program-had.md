# A program's limits decided which revision it was taken to have

**Found by** the random sequences of releases, whose model had to repeat the guess.

**How it showed.** Revisions 2 and 4 had the same code. A program got that from 2, and `upgrade --app` then gave it the memory of 4. `rollback --to 3` took it for 4, and handed its state to code that it had never run. The other way round, a program that had got the code from 4 and then the limits of 2 was left on it.

**Cause.** Nothing recorded which revision had given a program its code, so the one with the same code and the closest limits was taken.

**Fix.** [The spec says](../which-code-a-program-should-run.md#which-revision-a-program-has).

**Tests.** `a_program_is_rolled_back_by_the_revision_that_gave_it_its_code_whatever_its_limits`, which failed before, and `a_program_of_level_4_is_named_and_left_alone_if_revisions_on_both_sides_have_its_code`.

One test asserted the guess: that a rollback is refused as ambiguous, for a program whose code had only been deployed again. It now asserts that the program keeps its code, which is what the refusal protected.
