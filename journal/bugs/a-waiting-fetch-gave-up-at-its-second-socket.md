# A waiting `fetch` gave up at its second lost socket

**Found by** an independent review.

**How it showed.** A resuming request waited for a turn, and lost two anchors 12 s apart. It failed at once, beside a healthy one.

**Cause.** Until it was accepted, a client gave up 10 s after its first lost socket. That limit was meant for one that never connects.

**Fix.** Once an `open` has been sent, the limit is the usual window of two minutes, in both clients.

**Tests.** "a request that has left is tried for two minutes", in `scripted_sockets.mjs`.

**Cost.** A request whose anchors all die before it is accepted fails after two minutes, and not after ten seconds.
