# A retry with no copy left made users wait

**Found by** seed 12 of `TrapsAmidCorruption`, at 134ec1d0. A program's owner had no cache, the store spoilt both its checkpoints, and it failed before it had stored a third.
`status` said that no good copy could be found. The operator then ran `retry`.

**What happened.** The program got an owner, and waited as `recovering` for a copy to turn up. Its users, who had been getting a 410, now waited without an answer.

**The fix.** `retry` is refused while every checkpoint is known to be damaged and all holders have looked in vain. The program stays failed.

**The rest of it.** An independent review of the leaders showed on real processes that a `retry` which comes before the holders have answered still ended in that wait.
Such a retry is now taken back: once the search is over, a program that has written nothing since it failed is `failed` again, with its history. That is read from its record, so it outlasts a change of leader.
Making `retry` wait for the search was rejected, since each sound retry would then read the whole checkpoint twice. The price is that the first failure's text is then only in `events`.

**Test.** `a_retry_is_taken_back_once_no_copy_is_found_unless_the_program_has_run_since`.

**The simulation did not know of it.** Seed 4109002258, at a1e74b83, called such a program lost. It had failed, the store was emptied, and its one holder was down for half a second just as it was retried.
The holder came back and restored the store, so nothing was lost. The checker now accepts that ending, but only of a program that could have failed, and that had every good copy out of reach after it was retried.
A first version (58a5c054) also accepted it if the copies had been away only before the retry. The ending is seen when the program is removed, so the checker still cannot tell whether they were away at the very moment.
