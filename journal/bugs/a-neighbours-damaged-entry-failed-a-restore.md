# A damaged journal entry failed the restores of programs that did not need it

**Found by** an independent review of copies, as a lead from reading.

**How it showed.** Two programs of one dead executor are restored together. One needs a damaged entry, and the other only the entries beside it. Both were told that their journal was lost, which costs a try. Two such tries end in `diverged`.

**The cause.** Readers of a log share its segments, and so shared a segment's error. Failed segments were already forgotten, but only after they had failed whoever had joined them.

**The fix.** A reader whose shared segment fails reads just its own range again.

**Test.** `a_damaged_entry_fails_only_the_readers_who_need_it`.

**Cost.** One more read after an error.
