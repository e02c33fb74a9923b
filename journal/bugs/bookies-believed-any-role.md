# Journal and store nodes believed a server of any role

**Found by** an independent review, among the limits that `SECURITY.md` listed. What follows is from reading the code, and was not run on 0.5.0.

**How it showed.** With the metadata nodes down, a listener on one's port showed the certificate of an anchor on the same machine. Bookies asked it for their sessions, and would have believed what it said of their ledgers.

**Cause.** ZooKeeper's client checks the authority and the name. Metadata nodes had a check of their own, which refused only anchors.

**Fix.** Both read the roles in the certificate, in `plugins/zookeeper/MetadataRole.java`. ZooKeeper's client has no setting for a trust manager: its supplier of contexts is not used with Netty, and its socket is private. It does ask Java for one, so a bookie installs a provider that wraps Java's own. A bookie dials nothing else.

**Test.** `known-issues/fixed/journal_and_store_nodes_believe_no_anchor_at_a_metadata_nodes_address.py`.
