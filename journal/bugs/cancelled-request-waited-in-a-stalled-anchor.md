# A cancelled request waited in a stalled anchor, and came last

**Found by** reading, when [the other cases](cancelled-request-still-came-last.md) were fixed.

**How it showed.** A program writes a request, gives it up, and has a later one answered through another anchor. The first anchor wakes from a pause, and sends the first.

**Cause.** The request lay in the link's socket. The host had called it off, but it had hung up on that link after 3 s of silence, and so could not say so there. The anchor acted on all that it found.

**Fix.** An anchor that has read nothing from a link for over 3 s opens no effect that it finds there, and closes the link (`anchor/src/staleness.rs`). To the host that is a link that lost an `Open`.
It repeats the requests that it still wants when it attaches again. No format changes.

**What was rejected.** To drop such a link unread would lose the last output of a program that was stopped during the pause.

**Test.** `a_request_that_waited_out_a_pause_of_the_anchor_is_sent_only_if_its_host_repeats_it`.

**Cost.** Such effects wait for a new link, for up to 2 s if the executor was paused too. Those of a program that was stopped during the pause are not sent.

## What is left, and why no fix is possible

An anchor can stall after its last check and before its write, or just briefly, and a network can hold the written bytes back. No other node can tell that from an anchor that has died with the request unsent.
So the host has two choices. If it holds later requests until it hears from that anchor, a dead one stops them for good: its verdict does not stop a paused process from writing. If it lets them go after any time at all, a longer stall puts the first one last.
Only the receiver can refuse the late one, as with `If-Match`, and a foreign server knows no fence of ours. A native client has the same race between two connections.
A child's host could fence its parent's calls, if they said which earlier ones had been closed. That is not built.

`a_closed_request_does_not_come_last_after_a_short_pause_of_the_anchor` is expected to fail.
