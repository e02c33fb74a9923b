# `rewind` refused a turn that an earlier one had left behind

**Found by** an independent review.

**How it showed.** The manual says that any listed turn can be gone back to. An operator who had gone back too far could only fork, and so lost the program's URLs and secrets. A program that had been stopped or had exited could not even be forked,
though its history was kept: new code that returned from `main` a minute after its upgrade took the way back with it.

**Cause.** Each kept point had only the first of its turns that was left behind, so nothing said which turns had led to one of those. And a review always began with a replay of the end, which an ended program no longer has.

**Fix.** The archive lists its rewinds, each as the turn that it went to and the last that there had been. The turns that lead to any turn follow from that list, and so do the marks in `trace`.
A fork of an ended program takes what it needs of the end from the index.

**Test.** `a_history_leads_back_across_sleeps_and_two_upgrades_to_that_turns_own_code`, which used to assert the refusal, and `a_rewind_to_a_turn_that_was_left_behind_brings_back_the_turns_that_led_to_it`.

## What 0.5.0 left behind

Those turns could at first still only be forked. 0.5.0 marked every point that there was with the turn that a rewind went to, and kept the lowest. So a run of points with one mark is a rewind, from that turn to the last in those points, and `Past::marked_rewinds` puts these before the listed ones. No record is changed.

One case cannot be known. If a later rewind went at least as far back as an earlier one, it overwrote the earlier mark. The turns between the two then follow some turn of the first life, and nothing says which, so `trace` would mark the wrong turns and the wrong calls would be listed.
The review finds that case by the specs: within one mark, each uid must be the successor of the one before, as after an upgrade. Otherwise it refuses, and a fork still leads there.

**Test.** `the_marks_of_level_4_tell_its_rewinds_and_where_one_may_be_hidden`, and `the_past_that_level_4_stored_opens_whole_in_place_and_from_a_backup`, which now returns to such a turn.

A program that has exited [can be rewound too](a-release-that-exited-with-0-could-not-be-rolled-back.md).
