# A flooded program stalled its users

**Who found it.** A check of the promises. An independent review showed that it could be fixed.

**How it showed.** One program was sent requests twice as fast as it could answer. After a minute and a half one had waited for 32 s, and none was refused.

**Cause.** Requests that join a turn passed admission by.

**Fix.** [The host refuses what the guest has no time for](../a-flooded-program.md), with a 503 that is safe to repeat. In the same flood, the longest wait in 200 s was then 19 s.

**Tests.** `runtime/tests/runtime/floods.rs`, and `known-issues/fixed/flooded_program_refuses_requests_unseen.py`.

**Cost.** A new record, `TurnAway`. A request that used to be answered after over 10 or 20 s in such a line is now refused.
