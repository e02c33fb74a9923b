# A long sleeper's user waited only two minutes of an outage

**Found by** an independent review.

**How it showed.** With the controller down for 130 s, a request to a long sleeper got a 503 after 120 s. The manual said that such users wait, and named no limit.

**Cause.** An anchor gives up a connection that no executor has attached after `ATTACH_TIMEOUT`.

**Fix.** None yet.
