# A silent name server stalled the metadata nodes

**How it showed.** An independent review silenced the name server of a machine whose own name was not in `/etc/hosts`, and rebooted one metadata node.
It never rejoined, the other two stopped answering, and a new cluster did not start. All nodes were addressed by IP.

**Cause.** Metadata nodes learn each other's cluster with `envi`, and wait a second for the answer. ZooKeeper looks up the machine's name for each `envi`,
and once more as its server or client starts. BookKeeper looked it up too as it started, to try other ids that the bookie might have had.

**Fix.** `plugins/zookeeper/Environment.java` replaces ZooKeeper's class, which has no setting for this, with one that looks nothing up. Our jar is named first on the
class path, ahead of the wildcard. A bookie is told its id, which is the one that it had. [The client's reverse lookup](reverse-name-was-expected-in-certificates.md) is gone too.

**Test.** `replicated_nodes_start_and_rejoin_without_looking_up_any_name`, with and without TLS. Java's hosts file is a pipe there, so any lookup hangs.

**Cost.** `envi` and the log list fewer of Java's properties, and no host name. A new version of ZooKeeper must be checked against the replaced class.
