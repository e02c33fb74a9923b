# A long sleeper's user waited only two minutes of an outage

**Found by** an independent review.

**How it showed.** With the controller down for 130 s, a request to a long sleeper got a 503 after 120 s. The manual said that such users wait, and named no limit.

**Cause.** An anchor gives up a connection that no executor has attached after `ATTACH_TIMEOUT`.

**Not fixed.** The manual still promises the wait, so this is among the known issues. The 503 is true, since the request never reaches the program. The wait cannot simply be lifted, since the resuming protocol relies on it to bound how late a first attempt can arrive
(`switchboard/claim.rs`), and how long after its check a credential counts.

**Test.** `known-issues/long_sleepers_user_waits_only_two_minutes.py`, which is expected to fail.
