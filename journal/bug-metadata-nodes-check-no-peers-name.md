# Metadata nodes do not check the name in a peer's certificate

This bug is open.

**How it showed.** An independent review gave a metadata node a certificate for another machine. It was elected, and the other two followed it.
A listener that showed an anchor's certificate on a metadata node's election port was greeted as that node. So it was at fc73ed3.

**Why it matters.** An anchor's key is meant to open no store. The metadata nodes refuse it from a caller, but not from a listener. Whoever has it, and can also take a metadata
node's address, can presumably get elected and rewrite the metadata. That last step was not tried.

**Cause.** On the ports for elections and for followers, the caller checks only the authority. It seems that ZooKeeper leaves out its check of names there in its FIPS mode, which is the default.

**A fix to try.** `ClusterCheck.authenticate` is given each dialled socket and its host, and could compare that with the certificate. It must look up no names, as
[ZooKeeper's own check would](bug-silent-name-server-stalled-the-metadata-nodes.md). A cluster whose certificates lack the names in `--peers` would then lose its quorum in an upgrade.

**Test.** [An expected failure](../known-issues/metadata_node_believes_an_anchor_at_its_peers_address.py).
