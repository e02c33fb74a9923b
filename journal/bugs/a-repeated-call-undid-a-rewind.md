# A repeated call undid a rewind

**Found by** an independent review.

**How it showed.** With the same `Driftwood-Call`, and a rewind between the two tries: `stop` ended the rescued program, `release` lifted its pause, and `upgrade` gave it the bad code again. With only `request` in the body, rewind `a`, rewind `b` and `a` again discarded a third, sound turn.

**Cause.** The rule for repeats assumed that nothing undoes a stop, a release or an upgrade, which was true before there were rewinds. And a program remembered only its last rewind's request.

**Fix.** The receipt of a stop, a release or an upgrade has a digest of the program's last rewind, and a repeat is refused if that has changed. A rewind could instead have counted as a change of each of those targets, but a rollback's rewind has no receipt.
A repeated stop is also refused once a later command, such as `retry`, has made the program run. A rewind's `request` is now its call's id, so it has a receipt without any header.

**Test.** `a_repeat_undoes_no_rewind_that_came_between`, `a_repeated_stop_does_not_end_a_program_that_was_retried` and `a_rewind_that_has_only_its_request_does_not_act_again_after_another`.
