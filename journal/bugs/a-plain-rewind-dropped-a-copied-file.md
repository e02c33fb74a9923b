# A plain rewind dropped a file that `cp` had confirmed

**Found by** an independent review.

**How it showed.** A turn waited for a tool, and `cp` put a file in. `rewind` with no `--before` then succeeded, the file was gone, and nothing mentioned it. A rollback that revived a failed program lost it too.

**Cause.** Only what came from the network counted as a turn's input, so the turn passed for one with a single, unanswered input.

**Fix.** The host remembers whether `cp` has put anything in place since the guest was last at rest. If so, a plain rewind or fork lists its choices and says why, and a rollback leaves the program failed. With `--before`, the operator has chosen to go back past the copy. [The design](../copies-and-rewinds.md) has the options.

**Test.** `a_copy_is_seen_if_going_back_to_the_last_rest_would_drop_it`, and `neither_a_plain_rewind_nor_a_rollback_drops_what_cp_has_written`.

## With `--before`

Such a rewind dropped the files without naming them. A replay can list them only as far as it reaches, and without `[history]` it may not reach from the moment to the end.

| Option | Verdict |
|---|---|
| A note for each file in a history's index, as calls have | The plan at first. It names nothing across a gap, such as the one after a way back, and needs a count in the host anyway. |
| **The host counts the files, and remembers the last 16** | Chosen. The end's list less the moment's is what goes, whatever is kept between them. It passes to new code with the files. |

The moment is replayed once more only if a file has come since the turn before it, or if it was left behind. A first version compared with the first turn that the rewind discards, and a review showed that an earlier rewind may have skipped the numbers between. The command prints the paths and counts the rest, and `events` has the count, which is how a rollback tells of it.

**Test.** `a_rewind_names_the_files_of_cp_that_it_discards_and_no_others`, which was expected to fail in a simpler form, and `the_files_since_a_moment_are_all_counted_and_the_last_are_named`.

**Cost.** Each draft of a program that has had a `cp` carries up to 16 paths.

**What is left.** A copy that 0.5.0 journaled is not counted, since its checkpoints do not say. New code that gets no files begins its count again. After a return to a turn that an earlier rewind left behind, the count of those beyond the last 16 may be too low.
