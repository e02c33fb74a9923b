# A rollback accepted the loss of a program's records

**Found by** reading, when [marks of logs](../marks-of-logs.md) were added.

**How it showed.** The journal had lost confirmed records, and their programs were stopped as `diverged`. A `rollback --rewind` of their app then brought them back with all other failed programs. Nobody had been told that they may have forgotten what they had done.

**Cause.** A rollback knew only failed and well programs. The rule that this loss is accepted by name was in the command line's `retry` alone.

**Fix.** No rewind is due of such a program. The rollback lists it as failed, with the command that accepts the loss, and takes it up after that `retry`, under any leader.

The same mistake was in a second place. A program that had failed before a late mark showed the loss got only an event, so a rollback or a `retry` of many brought it back. It is now `diverged` like the others, and its earlier failure stays in `events`.

**Tests.** `a_rollback_brings_no_such_program_back_until_it_has_been_retried` and `a_program_that_has_failed_before_the_loss_is_known_needs_its_own_retry_too`.

**Cost.** After its `retry`, the program runs the withdrawn code until the rollback reaches it.
