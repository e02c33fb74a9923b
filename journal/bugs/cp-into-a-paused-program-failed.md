# No large file could be copied into a paused program

**Found by** an independent review of [the new `cp`](../copies-and-rewinds.md), which had caused it.

**How it showed.** Two minutes after `rewind --paused`, every `cp` of 1 MiB or more failed with "its first part was dropped".

**Cause.** A piece was dated by the program's clock, which stands still while it is paused, and its age was taken from the real date. So each first piece was already too old.

**Fix.** No unfinished file is dropped for its age while its program is paused.

**Test.** None in the repository yet. The review's script was run before and after.

**Cost.** An interrupted copy into a paused program keeps its room until the same file is copied again, or the program is released.
