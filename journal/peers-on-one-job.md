# Peers on one job

The earlier comparison timed Restate's steps alone, one for each event, which nobody would do. [`benchmarks/peers`](../benchmarks/peers) gives every system the same relay, and lets a step take all that has arrived.

It has been run three times, in turns, with the product of `9ad2e0dd`. [The benchmarks](../docs/benchmarks.md#beside-peers) have the delays. **The VM's host was overloaded:** its cores waited about as long as they ran.
One system's runs differ by up to six times, so only large differences count. DBOS is slowest at 133 streams. Nothing shows Driftwood at twice Restate's speed, and at 133 streams 0.4.0 may be slower than its two predecessors.

v0.1.0's relay calls `driftwood.Listen()` in place of `http.ListenAndServe`, and is built by plain `go build`.

The CPU figures were thrown away. We took the time for which the system's cores were not idle, less what the host stole. But idle time includes stolen time, so some were negative.
The script now adds up the processes' own times. That version has not been run.
