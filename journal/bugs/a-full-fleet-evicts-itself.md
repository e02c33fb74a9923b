# A full fleet evicts itself

**This is open, and has no test.**

**How it showed.** In [the full load](../the-full-load.md#the-full-size), with 300 executors, the default settings and no fault, the leader began to evict healthy executors for silence, a few at a time. It evicted about 180 in ten seconds, and over 1,000 in 100 s,
since each joined again. The leader changed twice. Restores then waited for logs in the journal, and users for over 30 s. No replay diverged. In an earlier try, 156 were evicted in 20 s while others were being emptied.

**What was measured.** The leader's machine took in 30,000 packets a second, and the one thread of its tunnel was 80% busy. Its host took only 2 to 4% when the evictions began, and the controller used two cores of eight.
With `--evict-after-ms 5000` the same load ran with no wrong eviction. An executor was then suspected about once a second, and the round trip to a controller was 19 to 29 ms on the median machine.

**The cause is inferred.** Heartbeats share the leader's way in with starts, vitals and everything else. When that queues or drops packets, some executors fall silent for 250 ms and most do not. The detector spares trouble only if most nodes share it, or if the leader itself runs late.
Each eviction then adds to the load: a seal, 133 restores, and a new boot that makes 60 links and reaches the journal nodes, each with a handshake. These machines' tunnels and stolen time make it easier to set off than it would be elsewhere, but nothing in the design stops it.

**What to try.**

- Ask a second witness. Followers get every heartbeat too, and the journal knows whether a log still grows.
- Bound the evictions under way to about a rack, unless connections have dropped, and lengthen the timeout whenever an evicted executor turns out to be alive.
- Send fewer heartbeats to followers.

**Also seen in the first storm.** About 500 programs were given up with `a page of its memory could not be fetched: the checkpoint is corrupt: the layer's file cannot be read: connection aborted`.
They were placed again. A source that has gone is no corruption, and whether that word led to any repair was not traced.
