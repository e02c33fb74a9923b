# A roll trusted programs that had shown nothing

**Found by** independent reviews of upgrades.

**How it showed.** A release whose first call began over two seconds after the takeover passed its probation, and reached every program. So did one whose calls were held.

**Cause.** Two looks with no call under way counted as success, whether or not the new code had ever had an answer.

**Fix.** While other programs wait, one that has made no call does not pass in the roll's first 15 s. Held programs go last, once every other has been watched, and are not tried if the new code has only failed.

**What was rejected.** Waiting for a call without a limit: an app that calls only when a user speaks could never be rolled at night. Never letting a held program pass: after a restore all are held, and 40,000 would take over seven hours, three at a time.

**What remains.** Any wait can be outwaited. Code that fails later, or in an app whose programs are all held, reaches more than three of them. They fail with their state kept.

**Tests.** `a_program_that_has_made_no_call_passes_only_once_the_new_code_has_had_time_for_one` and `held_programs_wait_for_the_others_and_get_no_code_that_has_only_failed`.

**Cost.** A roll of over three idle programs takes up to 13 s longer.
