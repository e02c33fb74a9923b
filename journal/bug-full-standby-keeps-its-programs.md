# A standby kept programs that it had no room for

**How it showed.** By reading, and then in tests of the controller. A standby whose cache was full stayed the standby of up to two programs that it had no copy of,
though another executor had room. `status` said so, but nothing changed. Such a program has [one copy too few](bug-layer-went-bad-after-it-was-verified.md#what-is-left).

**Cause.** An executor says only whether it has a program's layers, so one without room looks like one that is a little late, and a backlog of two was left alone.
The controller also forgot that a candidate had failed. If the best placed one had no room either, it downloaded the layers again and again, and no other was asked.

**Fix.** A standby that has lacked a checkpoint for a minute is raced too, unless the owner says that the store is out. A candidate that fails is passed over for that
program for ten minutes, so each of the others has its turn.

**What remains.** Only an executor that is as well placed, and has no backlog of its own, is a candidate. So a program does not get a standby in its owner's rack merely because that one has room.
An executor that was given `--cache-gib 0` always says that it has all that it should. It can win such a race, and `status` then stops reporting the program.

**Tests.** `a_standby_without_room_for_one_program_loses_it_to_whichever_executor_has_room`,
`a_program_that_fits_nowhere_keeps_its_standby_and_is_rarely_downloaded_until_one_has_room`,
`a_better_placed_executor_without_room_does_not_download_the_layers_again_and_again`. `a_standby_that_lacks_one_checkpoint_stays_while_the_store_is_out` guards the exception.
The simulation's caches are never full, and no real processes were tried.

**Cost.** A program that fits nowhere is downloaded by each candidate every ten minutes. One whose candidates failed because the store was out can keep a badly placed standby for as long. No format changed.
