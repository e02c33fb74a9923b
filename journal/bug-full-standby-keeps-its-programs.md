# A standby keeps programs that it has no room for

This bug is fixed only in part.

**How it showed.** By reading, and then in tests of the controller. A standby whose cache was full stayed the standby of up to two programs that it had no copy of,
though another executor had room. `status` said so, but nothing changed. Such a program has [one copy too few](bug-layer-went-bad-after-it-was-verified.md#what-is-left).

**Cause.** An executor says only whether it has a program's layers, so one without room looks like one that is a little late, and a backlog of two is left alone.
The controller also forgot that a candidate had failed. If the best placed one had no room either, it downloaded the layers again and again, and no other was asked.

**What was fixed.** A candidate that fails is passed over for that program for ten minutes, so each of the others has its turn.

**What was undone.** A standby that had lacked a checkpoint for a minute was raced too. But an executor that was given `--cache-gib 0` always says that it has all that it should, so it won.
An independent review showed that the old standby then deleted its older layers, which no other disk had, and that `status` stopped reporting the program.

**What remains.** A backlog of up to two is still left alone. The controller has to know which executors keep copies before it can race one safely. That needs a field in the vitals, and so a new format level.
For the same reason, an executor without a cache can still win the race against a longer backlog, or take over from a standby that is worse placed.

**Tests.** `candidates_without_room_take_turns_and_are_asked_again_after_ten_minutes`, `a_better_placed_executor_without_room_does_not_download_the_layers_again_and_again`,
and `expected_failure_a_standby_without_room_for_one_program_loses_it_to_one_that_has_room`.
`a_standby_that_lacks_one_checkpoint_does_not_lose_its_older_copies_to_one_without_a_cache` and `a_standby_that_lacks_one_checkpoint_stays_while_the_store_is_out` guard the next attempt.
The simulation's caches are never full, and no real processes were tried.

**Cost.** A program whose candidates failed because the store was out can keep a badly placed standby, such as one in its owner's rack, for ten minutes more. No format changed.
