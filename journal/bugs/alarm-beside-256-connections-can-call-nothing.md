# An alarm beside 256 connections was spent, though its handler could call nothing

**Found by** an independent review of [the fix that lets it fire](no-alarm-fired-beside-256-connections.md).

**How it shows.** 256 users stay for a few seconds over an alarm's time. Its handler's request gets a 503, and nothing is retried. Under 0.4.0 the alarm waited for them to leave.

**Cause.** The alarm's call needs none of the 256 streams, but its handler's requests do. Calls also count towards that limit.

**What would not do.** These were reasoned through, and none was built. Waiting for room brings back an alarm that never fires. Waiting for a while makes every such alarm late, and helps only with a short peak.
Raising the limit in place makes stored journals diverge, since the 503 is computed in a replay. Room that lasts as long as the call misses a handler that answers first and works afterwards.

Taking a reserve out of the 256 turns away users that the manual promises room for.

**Fix.** Streams that a program opens count apart from those that come in, and each kind has 256 (`streams/outgoing.rs`). So each of 256 users can have a model's call under way, and a request no longer evicts an absent user.
The record `OutgoingApart` switches that on, so older journals replay as they ran. It is written at format level 3, with the next record that the program makes anyway, so running programs need no restart and sleepers are not woken.
Checkpoints keep it in a third variant of what was the route's `Option`, whose two others have the same bytes as before.

**Test.** `users_cannot_take_the_streams_that_an_alarms_handler_needs`.

**Cost.** A program's streams can buffer twice as much, 640 MiB at worst. Until `raise-format` the bug stays: an executor of 0.4.0 must be able to replay the 503.

**A case that this missed.** An independent review found that 130 of a program's own calls still made a burst of users wait for 10 s, as if those took half the users' room.
That count now leaves them out (`a_programs_own_streams_do_not_make_a_burst_of_users_wait`). It decides only what is recorded.
