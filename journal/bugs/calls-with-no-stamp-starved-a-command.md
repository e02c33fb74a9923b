# Calls with no stamp could starve a command

**Found by** going through what [the fix for a distant command](a-distant-command-starved.md) had left.

**How it showed.** In the leader's rig, a command never got through while a call with no stamp, as `curl` sends it, came at the same target within each of its round trips.

**Cause.** Such calls made other callers' stamps stale, but stood in no queue, since their senders do not know to try again.

**Fix.** Every call takes its turn. Those with no id share one place in the queue. For a caller with no stamp, the controller makes the further tries itself, for as long as the caller stays and 20 s at most.

**Rejected on paper.** Answering `pending` at once fails scripts that work today. Not counting such calls against stamps lets an abandoned try undo them.

**Tests.** `a_caller_gets_its_turn_beside_a_stream_of_calls_that_have_no_stamp`, `a_call_with_no_stamp_is_not_refused_because_it_is_anothers_turn`.

**Cost.** A call by `curl` can wait for a command at the same target: for its next try, or 3 s if its caller has gone.
