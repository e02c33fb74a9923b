# An upgrade read the program's files again at each try, and never finished

**How it showed.** Seed 60 of the simulation's upgrades, at `bca94e74`: with all faults over, a program was "not upgraded: the checkpoint store has not taken its files in time", again and again.

**The cause.** Its executor had no cache, so the early start of the new code paged the old code's checkpoint in from the store. That marked those layers as unread, and
[no checkpoint builds on an unread layer](../paging-in.md). So the last, small checkpoint of the hand-over first downloaded them all. That took 19 s, and users may wait for 15. The next try marked them again.
Each rule was right by itself. A real executor with a full cache and a workspace of some GiB would do the same, and stall its users for 15 s each time.

**A wrong guess.** The first suspect was a lost wake-up, since the executor's timers had just been changed. A trace of the upload's steps showed it waiting in the download.

**The fix.** Starting new code leaves the set of unread layers as it was. Any change gives a seed another course, so a seed that now passed would have shown nothing.
We switched the fix on only from the 20th second of the failing run. The hand-over that had timed out then finished within 0.1 s.

**The test.** `starting_new_code_neither_adds_to_what_must_be_read_nor_excuses_any` covers the holder's side. No aimed test goes through a whole upgrade.

**What is left.** The time that the early checkpoint takes counts against `--wait`. If it uses that up, the refusal wrongly says that the program "never waits".
