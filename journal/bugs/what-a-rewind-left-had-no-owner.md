# What a rewind left had no owner

**Found by** an independent review.

**How it showed.**

- `release --app` also released `NAME-left-N`, and a payment was made twice.
- It outlived `rm` and `[lifetime]`, with all of a conversation. While it did, `rm` deleted nothing of the program, not even what was written later.
- It kept a part of the journal for good, so an old key could not be retired, and its layers stayed on every holder.
- The fork of a well program had no turn to `trace` after its first checkpoint.
- Every save of any program walked the map of all such forks, and `status` counted them as failed.

**Cause.** It was an ordinary fork with one flag, which only some readers heeded. A fork that never runs never has the checkpoint that frees its parent. And housekeeping purged a removed program only if nothing of it was named.

**Fix.** Its record names its program. It is removed with that, by whichever leader finds the program gone, and commands for many programs pass it over. One that has been released, retried, rewound or upgraded is an ordinary fork.
Its past is [copied to the store](../points-that-are-whole.md), its layers are pinned there and not on holders, and its `trace` has its program's turns up to the rewind. A removed program loses every object that no fork names. The index of forks goes both ways.

Two things were missed at first. The simulation's judge of deletions found that holders gave the layers up before the store's copy had been read, so the audit now reads that first. And one object still kept the old key: the fork's logs, which are now made again after a rotation.
`replay` has also learned to read segments, which it never could.

A fork that 0.5.0 left is given to the program in its history, or else to the one that it is named after if no other can have had that name. One whose program is gone already stays.

**What was rejected.** Never running the fork of a well program. It would then have needed a new kind of sleeper for `cp`, `upgrade` and its URL to go on working. It runs paused, as before, and is put away like any sleeper. A rollback's forks never run.

**Tests.** Those in `crates/controller/src/cluster/tests/left_behind.rs`, and `the_discarded_turns_can_be_read_are_run_by_no_bulk_command_and_go_with_their_program`.

**Cost.** `rm` now also deletes the discarded turns, which changes promise 17. Holders can no longer mend such a fork's layers. A rewind still writes one whole checkpoint, and copies the fork's records out of the log.
