# A silent executor was waited for while the only other was shutting down

**How it showed.** One simulation seed stalled its users for over 30 s.

**Cause.** An executor is not evicted if its programs have nowhere to go. That overlooked an executor that is being drained or shut down, but cannot leave
before it is empty, and so may take them as a last resort.

**Fix.** Such an executor counts.

**Test.** `a_silent_executor_is_not_waited_for_while_the_only_other_is_shutting_down`.

**Cost.** None known. No format changes.
