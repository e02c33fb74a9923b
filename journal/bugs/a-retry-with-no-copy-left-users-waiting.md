# A retry with no copy left made users wait

**Found by** seed 12 of `TrapsAmidCorruption`, at 134ec1d0. A program's owner had no cache, the store spoilt both its checkpoints, and it failed before it had stored a third.
`status` said that no good copy could be found. The operator then ran `retry`.

**What happened.** The program got an owner, and waited as `recovering` for a copy to turn up. Its users, who had been getting a 410, now waited without an answer.

**The fix.** `retry` is refused while every checkpoint is known to be damaged and all holders have looked in vain. The program stays failed.

**Not fixed.** A `retry` that comes before the holders have answered still ends in that wait. Only that seed shows the refusal, so it needs a test of its own.
