# A copy of a local cluster acted on the original

**Found by** an independent review of backups, which rehearsed a restore with `cp -a`. `--dir COPY up` said that the cluster was up, `--dir COPY rm` destroyed the original's program, and `--dir COPY down` killed the original's anchors.

**The cause.** The copy's `cluster.json` named the original's paths, pids, ports and keys, and every command believed it.

**The fix.** Commands read that file through `local::read`, which drops whatever belongs to another directory. A process is kept only if its stderr is this directory's log, which tells a directory that was moved while it ran from a copy.
A copy takes no command until it has been started, and it then gets a node key of its own, so that the original's commands cannot reach it either. `up` refuses while something else listens on the ports of a cluster that is down.

**Not chosen.**
- New ports for the copy. Bookies are known by their addresses, in their cookies and in every ledger's metadata.
- The directory's inode in `cluster.json`. Files from 0.4.0 have none, and on a file system that does not keep inode numbers a running cluster would have lost track of its own nodes.

**Test.** `a_cluster_and_a_copy_of_its_directory_never_act_on_each_other`.

**Cost.** With `--tls` a copy gets a new token, which ends those that the original had issued. At first so did a cluster that had only been renamed,
as an independent review of the fix found (`a_cluster_that_is_renamed_keeps_its_token_and_a_copy_gets_another`).
