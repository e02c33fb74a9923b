# A failed program's state was out of reach

**Found by** an independent review of upgrades and forks. The journal had admitted the second case.

**How it showed.** `fork` refused three kinds of failed program, and nothing else can read one:

1. A turn ran for eleven seconds, until it had no memory left. Both checkpoints were from within that turn.
2. New code failed at its first call. The upgrade had replaced the old code's history.
3. A fork failed before its first checkpoint was stored, and its parent had been removed.

**Cause.** A history kept only what a failover needs. And a fork's record could name only a past that began with a checkpoint.

**Fix.** A history may have a *refuge*: one more lineage, whose spans are closed. When a checkpoint would displace the guest's last wait, that lineage becomes the refuge, and ends where the next began.
An upgrade makes the old code's lineage the refuge, for as long as the takeover can be replayed. That replay shows whether the new code has written to any user. The old spec is made again from the app's revision,
which also keeps the module. A refuge is audited, backed up and re-encrypted like a fallback. For the third case, a fork's past may lead through up to 16 failed forks. None of those has layers, so a history still names only one other program's.

**Rejected.** Storing no checkpoint within a turn lets the journal and a failover's replay grow without limit. Having the rescuer store a checkpoint first does not work while the store is down, which is when a fork stays without one.

**Tests.** `the_last_wait_is_kept_without_growing_until_the_guest_waits_again_or_for_a_limited_time`, `a_rescue_goes_back_to_the_old_code_only_if_the_new_has_answered_nobody`,
`the_old_codes_past_is_kept_only_for_as_long_as_the_takeover_is` and `a_fork_that_fails_before_its_first_checkpoint_is_rescued_through_its_parents_past`.

**Cost.** All three need format level 3. The old code's layers and journal stay for some minutes after an upgrade. A refuge goes after 256 checkpoints, since it holds a data key back.
Turns that a guest serves between its refuge and its fallback, without ever waiting, are neither in the rescue nor counted, and effects that it begins after the refuge are not listed.
