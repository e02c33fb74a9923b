# A program bounced on an executor that was cut off, or stayed `moving` for ever

**How it showed.** Of two executors, one lacked a link to an anchor. A program's worker was killed on the other. The program then went through about 20
epochs a second, or was `moving` for good.

**Causes.** The executor that had given the program up was not offered it again, so it went to the one that was cut off. The next tick took the restore back
from there, and it had nowhere else to go. And that `Release` could be sent before the assignment was saved, so that the executor ignored it.

**Fix.** A restore gets 2 s on such an executor, which is usually enough, and is released only once its assignment is saved. Those that gave the program up may then have it again.

**Tests.** `a_restore_that_is_taken_back_from_a_cut_off_executor_does_not_go_back_there`, `no_release_is_sent_ahead_of_its_assignment_and_then_waited_for`.

**Cost.** A restore that cannot succeed there is taken back up to 2 s later. No format changes.
