# Metadata nodes believed an anchor on their peer's machine

**Found by** an independent reading of this journal, which [admitted it](metadata-nodes-check-no-peers-name.md).

**How it showed.** A listener on a dead metadata node's election port showed an anchor's certificate for that machine, and was greeted as the peer. Any cluster that runs both roles on one machine has such a certificate.

**Cause.** The caller checked the name, and not the role.

**Fix.** It also asks for the key usage that TLS already asks of a peer that calls, and that only an anchor's certificate lacks. Asking for the role `metadata` would gain nothing, since every other key can write to the stores anyway.

**Cost.** None: a peer without that usage could never call the others.

**Test.** [The same script](../../known-issues/fixed/metadata_node_believes_no_anchor_at_its_peers_address.py), with one more certificate.
