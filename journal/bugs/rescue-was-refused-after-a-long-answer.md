# A rescue was refused after a long answer

**Found by** an independent review of [the check for answered inputs](rescue-lacked-answered-inputs.md).

**How it showed.** A timer's job read 400 events and failed. `fork` said that it would lack inputs that were answered, though it would have lacked none. With 100 events it worked.

**Cause.** The survey keeps 256 pieces of a run, and marked a gap wherever it dropped one. A gap counts as answered. But only a piece from a raw connection can be answered, and not one of an effect's answer.

**Fix.** Only a dropped piece of a raw connection leaves a gap.

**Test.** `the_pieces_of_a_long_answer_hide_no_input_that_was_answered`.

**Cost.** None.
