# A standby kept programs that it had no room for

**How it showed.** By reading, and then in tests of the controller. A standby whose cache was full stayed the standby of up to two programs that it had no copy of,
though another executor had room. `status` said so, but nothing changed. Such a program has [one copy too few](layer-went-bad-after-it-was-verified.md#what-is-left).

**Cause.** An executor said only whether it had a program's layers, so one without room looked like one that was a little late, and a backlog of two was left alone.
The controller also forgot that a candidate had failed. If the best placed one had no room either, it downloaded the layers again and again, and no other was asked.

**Fix.** A standby that has lacked a checkpoint for a minute is raced too. A candidate that fails is passed over for that program for ten minutes, so each of the others has its turn.

An executor that was given `--cache-gib 0` always says that it has all that it should, so it won every race. An independent review showed that the old standby then deleted its older layers,
which no other disk had, and that `status` stopped reporting the program. So executors now say whether they have a cache, and one without takes over from none that has.

**What remains.** Only an executor that is as well placed, and has no backlog of its own, is a candidate. One without a cache can still be chosen for a program that has no standby.

**Tests.** `a_standby_without_room_for_one_program_loses_it_to_whichever_executor_has_room`, `a_program_that_fits_nowhere_keeps_its_standby_and_is_rarely_downloaded_until_one_has_room`,
`candidates_without_room_take_turns_and_are_asked_again_after_ten_minutes`, `a_better_placed_executor_without_room_does_not_download_the_layers_again_and_again`,
`a_standby_that_lacks_one_checkpoint_does_not_lose_its_older_copies_to_one_without_a_cache`, `a_better_placed_executor_without_a_cache_takes_over_only_from_another_without_one`.

**Cost.** A program that fits nowhere is downloaded by each candidate every ten minutes. One whose candidates failed because the store was out can keep a badly placed standby for as long,
and so can one whose only better placed executors have no cache, for good.

The vitals have a new field, `has_cache`, and level 1's sample of them was rewritten. Earlier builds of 0.3.0 ignore it, and are taken to have no cache.
