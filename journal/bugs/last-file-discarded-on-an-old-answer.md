# An executor's last file of a layer was discarded on an old answer

**How it showed.** In seed 11884 of the random test in `tests/hedges.rs`. A standby said that it lacked a layer which the store had lost. The store had it back for a moment, and the standby fetched it.
Then another executor became the standby, and the first was told to discard its files. It needs no hedge, and is older than they are.

**Cause.** A former holder was released if it had ever said that it lacked each damaged object, even before it lost its duty, or while it was being asked again.

**Fix.** While something is damaged, a former holder is released only on its answer to a question from after it lost its duty.

**Test.** `no_file_is_discarded_on_an_answer_from_before_its_executor_got_it`

**Cost.** One more audit before such an executor drops its files, or is drained.
