# A plain rewind dropped a file that `cp` had confirmed

**Found by** an independent review.

**How it showed.** A turn waited for a tool, and `cp` put a file in. `rewind` with no `--before` then succeeded, the file was gone, and nothing mentioned it. A rollback that revived a failed program lost it too.

**Cause.** Only what came from the network counted as a turn's input, so the turn passed for one with a single, unanswered input.

**Fix.** The host remembers whether `cp` has put anything in place since the guest was last at rest. If so, a plain rewind or fork lists its choices and says why, and a rollback leaves the program failed. With `--before`, the operator has chosen to go back past the copy. [The design](../copies-and-rewinds.md) has the options.

**Test.** `a_copy_is_seen_if_going_back_to_the_last_rest_would_drop_it`, and `neither_a_plain_rewind_nor_a_rollback_drops_what_cp_has_written`.

**What is left.** A rewind with `--before` does not name the files that it drops, and a copy that 0.5.0 journaled does not count.
The fork that the rewind leaves still has those files. A replay could list them only as far as it reaches, and a list that lacks some in silence is worse than none. The cure is a note for each file in a history's index, as calls have.
`expected_failure_a_rewind_names_the_files_of_cp_that_it_discards` shows it.
