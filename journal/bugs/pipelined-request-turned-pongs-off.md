# A request that was pipelined before a WebSocket's turned the anchor's pongs off

**Found by** [a review](../review-of-layers-disks-anchors-and-python.md), by reading.

**How it showed.** On a `tcp://` connection, a server's pings got no pong in a stall if the program had sent its upgrade before an earlier request was answered.

**Cause.** The anchor followed one exchange at a time, and gave up on any byte beyond it.

**Fix.** Such bytes wait in the buffer for the next head, and are read when the answer ends. That buffer was empty meanwhile, so what is handed over keeps its layout. A queue of parsed requests would have changed it.

**Test.** `pings_are_answered_though_requests_were_pipelined_before_the_upgrade`.

**Cost.** An anchor keeps a copy of them, and gives up beyond 64 KiB.
