# A killed `up` left nodes that `down` could not find

**How it showed.** `driftwood up --detach` was killed at each of its steps on disk in turn. Once it had started a node, that node ran on, and no command knew of it.
`down` did not stop it. After a first run it shared its directory and the stores with the next `up`'s nodes. After a later run it would hold the ports that they need.

**Cause.** `up` started all the nodes, and only then wrote their pids to `cluster.json`.

**Fix.** Each node begins as a shell that waits for a line from `up`, and then turns into the node. `up` sends the lines once `cluster.json` is written. If it dies first, the pipe closes and the shells end.

**Test.** `an_up_that_is_killed_halfway_leaves_no_node_that_down_cannot_find`.

**Cost.** `up` needs `/bin/sh`, and nodes start later by the time it takes to sync `cluster.json`. An environment that breaks the shell, such as one with an `OPTIND` that is no number, makes `up` fail.
