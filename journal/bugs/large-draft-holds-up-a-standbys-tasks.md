# Verifying a large draft held up a standby's other tasks

**How it showed.** By reading. A standby mapped and verified each [draft](../drafts.md) in one go, on a thread of the runtime that also follows orders and restores programs. While the store is late, a draft
can be as large as a heap. No stall was seen, or measured.

**Cause.** The transfer was cut into pieces so that other tasks get their turns, but the check after it was not.

**Fix.** A draft of over 8 MiB is mapped and verified on a blocking thread, at the same priority as before. It does not wait for the scheduler: behind bulk work, drafts would fall further behind on starved cores.

**Test.** `a_large_draft_is_verified_where_it_holds_up_no_task_and_only_then_kept`. The simulation has no draft that large. With the limit lowered to 1 MiB, which its drafts pass, 600 seeds from 46300000 broke no promise.

**Cost.** One hand-over between threads for each such draft. No format changed.
