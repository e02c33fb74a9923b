# `drain` gave up before its deadline

**Found by** an independent review of the operator's tools.

**How it showed.** The manual's `drain ANCHOR --deadline 600` failed after 300 s. Its next step, a restart, then cut users five minutes early.

**Cause.** The client gave up on any command that had been pending for 5 minutes, however long it had been told to wait.

**Fix.** Those minutes now come on top of a drain's deadline, and of an upgrade's `--wait`, which had the same limit.

**Test.** `a_drain_is_waited_for_until_its_deadline`.
