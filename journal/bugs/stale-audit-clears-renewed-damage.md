# A slow audit's answer cleared damage that had come after it

**How it showed.** An independent review delayed the answers to audits at random, on a build with [another change](audit-waits-for-a-hung-disk.md) that has since been undone. In one run, a layer stayed damaged that an executor could have repaired.

**Cause.** Only the first report of damage voided the audit that was under way. If that audit repaired the object, and it went bad again and was reported before the answer came, the leader called it sound.

**Fix.** Every report voids what the audit under way says of that object.

That alone could have a program given up whose layer had just been put back, since the answer that found it sound was ignored. So such an answer also has everybody look again.

**Tests.** `damage_that_is_reported_again_is_not_cleared_by_an_audit_that_was_under_way` and `an_object_is_not_lost_while_an_answer_that_found_it_sound_is_in_doubt`.

**Cost.** One more audit, 2 s later, if a report arrives during a repair.
