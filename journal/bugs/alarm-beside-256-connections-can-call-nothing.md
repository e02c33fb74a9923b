# An alarm beside 256 connections is spent, though its handler can call nothing (open)

**Found by** an independent review of [the fix that lets it fire](no-alarm-fired-beside-256-connections.md).

**How it shows.** 256 users stay for a few seconds over an alarm's time. Its handler's request gets a 503, and nothing is retried. Under 0.4.0 the alarm waited for them to leave.

**Cause.** The alarm's call needs none of the 256 streams, but its handler's requests do. Calls also count towards that limit.

**What would not do.** These were reasoned through, and none was built. Waiting for room brings back an alarm that never fires. Waiting for a while makes every such alarm late, and helps only with a short peak.
Raising the limit in place makes stored journals diverge, since the 503 is computed in a replay. Room that lasts as long as the call misses a handler that answers first and works afterwards.

**The best design that we see:** streams that a program opens get a reserve that users cannot take. A record, written once at format level 3 and kept in checkpoints, switches that on.
It would also serve the turns of a burst of users.

**Test.** [A script](../../known-issues/reviews/effects/alarm_beside_256_users_is_spent_without_its_effect.py) that is expected to fail.
