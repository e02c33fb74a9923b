# An SDK's repeat went out with its old key and a new rule's headers

**Found by** an independent review of [the fix for effects under way](new-rule-changed-an-effect-under-way.md).

**How it showed.** A call timed out, and `upgrade --keep-code` came during the SDK's back-off. The repeat had the same key and another `Api-Version`, or was sent though the old rule said `retry = "never"`.

**Cause.** `LastAttempts` looked only at effects that a connection awaited.

**Fix.** It also ends the tries that SDKs have given up, unless they never left, and resumable answers that have not begun.

**Test.** `an_sdks_repeat_gets_no_attempt_under_its_old_key_once_the_rules_have_changed`.

**Cost.** Such a try does not record its rule, and its stored layout is fixed. So a change of any rule gives its repeat the 424.
