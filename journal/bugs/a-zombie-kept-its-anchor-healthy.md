# An evicted executor kept the anchor beside it healthy

**Found by** an independent review of the clients.

**How it showed.** A rack with an anchor and an executor was cut off. Requests at that anchor hung, and its `/healthz` said 200, so a balancer went on sending it users.

**Cause.** The anchor asked only whether any link was open.

**Fix.** An anchor with no leader does not count a link whose executor has neither a leader nor a log that grows.

**What was rejected.** Counting only trusted links, as the review suggested. In an outage of the journal no link is trusted, so every anchor would leave the balancer, and tell its resuming users to move.

**Test.** `an_executor_that_is_cut_off_with_an_anchor_does_not_keep_it_healthy`.

**Cost.** With all controllers and the journal down together, every anchor says 503, as the next review pointed out. None can then serve, and none can tell that from its rack being cut off.
