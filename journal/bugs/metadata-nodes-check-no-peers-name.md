# Metadata nodes did not check the name in a peer's certificate

**How it showed.** An independent review gave a metadata node a certificate for another machine. It was elected, and the other two followed it.
A listener that showed an anchor's certificate on a metadata node's election port was greeted as that node.

An anchor's key is meant to open no store. The metadata nodes refused it from a caller, but not from a listener. Whoever had it, and could also take a metadata
node's address, could presumably have got elected and rewritten the metadata. That last step was not tried.

**Cause.** On the ports for elections and for followers, ZooKeeper's caller checked only the authority.

**Fix.** Before it greets a peer, the caller compares the certificate with the host in `--peers`. It [looks up no names](silent-name-server-stalled-the-metadata-nodes.md) for that.

**Test.** [A script](../../known-issues/fixed/metadata_node_believes_no_anchor_at_its_peers_address.py). At first it took any byte from the caller for a breach. But ZooKeeper sends
its own number and address before anything can be checked, so it now looks for the greeting, without which no vote is exchanged. It also checks that the peer's own certificate is accepted.

**Cost.** A metadata node's certificate must have its name as `--peers` writes it. An ensemble could not be founded without that before either.
But it could go on, and restart with `--disk-fingerprint`, after a renewal that left the names out. Now two such certificates cost the quorum.
With one, that node still calls the others and can win an election, but is not followed: an independent review saw six such starts reach a quorum in 3 to 12 s, against 3 to 5 s.
The role was [checked only later](metadata-nodes-believed-an-anchor-on-their-peers-machine.md).
