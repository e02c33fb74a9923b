# Metrics for servers that are not ours

A store's launcher turns into Java or Go, so that the pid in `cluster.json` is the worker's. That left seven
nodes of a replicated cluster without `/metrics` or `/healthz`, and `status` cannot see one dead metadata
node of three. These options were weighed on paper; only the last was built.

| Option | Against it |
|---|---|
| BookKeeper's and ZooKeeper's Prometheus providers | Each brings Jetty, with its own TLS settings and no bound on strangers. BookKeeper's needs statistics turned on, on the path of every entry. The S3 gateway has none. A hung server cannot say that it hangs. |
| The leading controller probes them all | The figures vanish with the metadata quorum, which is when they are wanted. |
| **A small process of ours beside each** | One more process, and only what a client can see. |

The exporter is the same binary and the same code as other roles' endpoints, so the rules for listening and
for TLS are the same too. The launcher opens the port, to fail at once if it is taken, and the kernel kills
the exporter when the server dies.

## Telling the leader from an election

With `leaderServes=no`, ZooKeeper's leader answers `srvr` exactly as a server in an election does. We told them
apart by dialling the port on which a leader takes followers, and it logged each such call as a follower's
failure. The kernel's table of listening sockets says the same without a call.

## One port for two controllers

A script that reads `api` from `cluster.json` lost it with the first controller. Rewriting the file needs a
process that watches, and there is none. `SO_REUSEPORT` survives a kill but not a pause, since the kernel goes
on dealing connections to a stopped process. So the controllers of a local cluster hold one and the same
socket, passed over a Unix socket, and whichever is running accepts. The gap that remains: a controller that
starts while the only holder is paused cannot be handed the socket until that one resumes or dies.

## Full disks

Tried by hand on real file systems, since mounting one needs root and the tests must not.

| What was filled | What happened | Once there was room |
|---|---|---|
| A bookie's 20 GB of ext4, to within 120 MB | It turned read-only, and also started so after a kill. | It took entries again. |
| A bookie's 400 MB of tmpfs, to the last byte | It exited at its next write. Started again, the launcher waited. | It served. |
| A ZooKeeper follower's, likewise | It did not exit, but dropped out and rejoined every 20–30 ms, and logged 17 MB in 40 s. | It served. |
