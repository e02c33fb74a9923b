# New code that exited with 0 deleted the state

**Found by** an independent review of the core.

**How it showed.** A release whose `main` returned 300 ms after its takeover ended the first three programs of a roll. Their checkpoints, journals and files were deleted.

**Cause.** An exit with 0 drops the history as soon as the console is stored. Nothing tells a bug's exit from one that is meant.

**Fix.** If the history still has the takeover, it is kept for a day, and `fork` rescues the program as it would a failed one. The scrub of consoles drops it afterwards. `rm` and `[lifetime]` delete it as before.
The record says so with the flag that already kept an ended program's history, so no format changes. Going back to the old code needs format level 3.

**What was rejected.** Calling such a program `failed`: every agent that finished its job within minutes of a roll would raise an alert, and stay until an operator removed it.
Keeping the history until `rm`: those same agents would hold logs and data keys for good, under a green status.

**Test.** `a_program_that_exits_just_after_its_upgrade_can_be_rescued_for_a_day`.

**Cost.** Such a program keeps its layers, its part of a log and their data keys for a day and up to one pass of the scrub.
