# A cancelled request waits in a stalled anchor, and comes last (open)

**Found by** reading, when [the other cases](cancelled-request-still-came-last.md) were fixed.

**How it showed.** A program writes a request, gives it up, and has a later one answered through another anchor. The first anchor wakes from a pause, and sends the first.

**Cause.** The request lies in the link's socket, and the anchor acts on all that it finds there. The executor has hung up after 3 s of silence, and can say no more on that link.

**The attempt.** In "Send no request that waited out an anchor's stall", an anchor that had read nothing for 3 s skipped the effects on that link, and the host repeated those that it still wanted. Its test passed.
But it helps only if the host calls overtaken requests off, and that [loses requests](cancelled-request-still-came-last.md) which were closed and not given up: the host cannot tell the two apart.
Alone, it only sends the request later still, and loses those of a program that was stopped during the pause. So it was undone.

## Why no fix is possible

An anchor can stall after its last check and before its write, or just briefly, and a network can hold the written bytes back. No other node can tell that from an anchor that has died with the request unsent.
So the host has two choices. If it holds later requests until it hears from that anchor, a dead one stops them for good: its verdict does not stop a paused process from writing. If it lets them go after any time at all, a longer stall puts the first one last.
Only the receiver can refuse the late one, as with `If-Match`, and a foreign server knows no fence of ours. A native client has the same race between two connections.
A child's host could fence its parent's calls, if they said which earlier ones had been closed. That is not built.

`a_cancelled_request_is_not_sent_after_a_pause_of_the_anchor` is expected to fail.

**Later.** For children it is fixed, with no fence: [a call that has timed out is delivered before any later one](../closed-requests.md), and the child knows the late copy by its key. It stays open for foreign servers.
