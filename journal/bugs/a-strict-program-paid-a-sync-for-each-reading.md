# A strict program paid a sync for each reading of its clock

**Who found it.** [The check of 0.5.0's promises](../promise-check-for-0.5.0.md), whose failure was then written into guarantee 8 as a limit. An independent review named the cause.

**How it showed.** Strict programs stalled for 36 to 83 s after an outage, on a machine with slow disks. No other program did.

**Cause.** A reading of the clock that was over 100 µs old made a record, and under `strict` each record waits for a sync. So a guest got 100 µs of work done for each commit, and a backlog drained at the journal's round trip. Frames did the same at the end of each time slice.

**Fix.** After a sync a strict guest has a *stint* as long as that sync took, and a second at most. Until that ends or the guest blocks, its clock is not refreshed and frames gather. So it has half of the time on any journal that answers within a second. Orders, such as a hold, end the stint. Nothing is seen before it is synced, as before, and no format changed.

| Not chosen | |
|---|---|
| A multiple of the last commit's time, as the review proposed | After an outage of 20 s the clock is 20 s behind. A guest that went on reading it would set deadlines that the next record passes at once. So the stint is the shorter of the last two syncs, and one slow sync earns nothing. |
| Only the clock | A stream's acknowledgements would still end each slice with a sync. |

**Tests.** `a_strict_guest_on_a_slow_journal_computes_for_as_long_as_it_waits`, and `a_strict_guests_clock_catches_up_at_once_after_an_outage_of_the_journal` for the first row above.

**Cost.** A strict guest's reading was one sync old, and may now be two. Input may wait for one sync's time more. A guest that blocks for each output, as on a timer, still needs a sync for each.
