# A plain `rewind` dropped an answered request of a program that had failed under 0.4.0

**Found by** an independent review.

**How it showed.** A program answered three requests, slept, and was killed by its own timer. After the step to 0.5.0, `rewind` succeeded, named no turn, and the third request was gone.

**Cause.** Such a journal marks no turns. The rule was to go back to before the last input if no output follows it. That is also true of a lineage with no input at all, and the review then took the last input of an older lineage without looking whether it was answered.

**Fix.** The default needs to have seen that input. Otherwise the command lists two choices, of which the second, the latest checkpoint, loses nothing.

**Test.** `a_journal_without_marks_loses_its_last_input_unasked_only_if_that_is_seen_to_be_unanswered`.

**Cost.** A program of 0.4.0 whose fatal turn spanned a checkpoint needs `--before 1`.
