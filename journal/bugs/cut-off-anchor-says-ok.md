# An anchor that was cut off said that it was healthy

**How it showed.** After 45 s without any executor or controller, `/healthz` said `ok`, so a load balancer went on sending it users.

**The cause.** Health asked only whether it had ever joined, and whether it was draining.

**The fix.** After 5 s without any executor's link it answers 503, on both ports, unless the leader says that there is no executor. It keeps its connections and still takes new ones,
since it cannot tell this from an outage of everything else.

**Test.** `an_anchor_that_no_executor_reaches_fails_its_health_check_and_keeps_its_users`.

**The cost.** In an outage of all executors and controllers, every anchor fails its check. A load balancer must then not close the connections that they have.
