# Peers on one job

The earlier comparison timed Restate's steps alone, one for each event, which nobody would do. [`benchmarks/peers`](../benchmarks/peers) gives every system the same relay, and lets a step take all that has arrived.

It has been run three times, in turns, with the product of `9ad2e0dd`. The delays are below, and [a later entry](the-event-path-against-b7b7bdf6.md) has runs on a quiet machine. **The VM's host was overloaded:** its cores waited about as long as they ran.
One system's runs differ by up to six times, so only large differences count. DBOS is slowest at 133 streams. Nothing shows Driftwood at twice Restate's speed, and at 133 streams 0.4.0 may be slower than its two predecessors.

v0.1.0's relay calls `driftwood.Listen()` in place of `http.ListenAndServe`, and is built by plain `go build`.

The CPU figures were thrown away. We took the time for which the system's cores were not idle, less what the host stole. But idle time includes stolen time, so some were negative.
The script now adds up the processes' own times. That version has not been run.

| Delay, ms | 1 stream, median | 133 streams, median | 133 streams, p99 |
|---|---|---|---|
| Native, with nothing durable | 1.2, 0.8, 1.0 | 2.7, 1.0, 1.9 | 19, 10, 14 |
| Driftwood 0.4.0 | 4.9, 3.4, 7.3 | 32, 71, 59 | 73, 245, 183 |
| The same with one copy | 1.7, 5.5, 4.6 | 42, 45, 37 | 89, 102, 76 |
| Driftwood 0.3.0 | 16.1, 12.1, 10.9 | 48, 21, 42 | 112, 46, 101 |
| Driftwood v0.1.0 | 2.2, 5.2, 2.8 | 47, 39, 30 | 125, 87, 65 |
| Restate 1.8.1 | 10.8, 9.6, 1.7 | 58, 70, 41 | 113, 147, 107 |
| DBOS 5.3 on Postgres 18 | 11.2, 14.1, 7.4 | 109, 125, 91 | 225, 298, 195 |
