# `rewind` refused a turn that an earlier one had left behind

**Found by** an independent review.

**How it showed.** The manual says that any listed turn can be gone back to. An operator who had gone back too far could only fork, and so lost the program's URLs and secrets. A program that had been stopped or had exited could not even be forked,
though its history was kept: new code that returned from `main` a minute after its upgrade took the way back with it.

**Cause.** Each kept point had only the first of its turns that was left behind, so nothing said which turns had led to one of those. And a review always began with a replay of the end, which an ended program no longer has.

**Fix.** The archive lists its rewinds, each as the turn that it went to and the last that there had been. The turns that lead to any turn follow from that list, and so do the marks in `trace`.
A fork of an ended program takes what it needs of the end from the index.

**Test.** `a_history_leads_back_across_sleeps_and_two_upgrades_to_that_turns_own_code`, which used to assert the refusal, and `a_rewind_to_a_turn_that_was_left_behind_brings_back_the_turns_that_led_to_it`.

**What is left.** A turn that a rewind of 0.5.0 left behind can still only be forked. A program that has exited is not rewound in place, since its anchors have been told that it will never come back.
