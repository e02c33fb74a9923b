# `rm` of a rewound program hung

**Found by** an independent review of [the change that removes a left fork with its program](../points-that-are-whole.md), which had caused it.

**How it showed.** A program was rewound, and the fork that this left fell asleep. `rm` of the program then never returned, and the fork stayed until the next leader.

**Cause.** The fork had to be stopped first, and was put on the list to check again. That check still found the program, whose removal was not saved yet, and took the fork off the list.

**Fix.** A program that is being removed does not count as surviving there.

**Test.** `it_is_ended_also_while_its_programs_removal_is_not_saved_yet`. **Cost.** None.

**What is left.** `upgrade NAME-left-N` with no new code to give succeeds, but does not make that an ordinary fork.
