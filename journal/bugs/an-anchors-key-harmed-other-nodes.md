# An anchor's key could harm other nodes

**How it showed.** A caller with only an anchor's key joined under the name of an anchor that was down, which then could not come back, and opened as many control connections as it
liked. Trying more found worse. It announced `*:443` as one of the cluster's own ports, which no program may dial. And nothing limited its questions, while
the leader's tick waits for all that has been received. That one is from reading: a flood on four cores did not hold up a leader with no programs.

**Cause.** The leader checked a caller's role, and nothing else of its certificate.

**Fix.** For a key that is only an anchor's, the leader also asks which machine it is for, and keeps a quota for it (`leader_term/quota.rs`).

| Rule | Test |
|---|---|
| Its address for executors must be on a host that its certificate names, and an anchor's name stays with its last host until `driftwood forget`. | `it_takes_no_other_machines_name_and_reserves_no_other_machines_port` |
| It can reserve ports only on such a host, and 64 at most. | The same |
| It gets 64 connections, 20 new ones a second, and 16 names for each leader's term. | `it_gets_few_of_the_leaders_connections_and_few_names` |
| It is read at 10 MB or 20,000 messages a second. | `its_questions_are_read_at_no_more_than_10_mb_a_second` |
| 64 ended boots are kept for each anchor, so that its reboots push out no other node's record. | `an_anchor_that_keeps_rebooting_pushes_out_no_other_nodes_record` |
| Another anchor's port for links refuses it before reading a message, where each of 1,024 callers could have sent 16 MiB. | None for the order; `keys.rs` has the refusal |

Requiring the certificate to have the node's own name would be simpler, but the systemd unit calls a node `anchor-HOST`.

**What is left.** The key is still sent every secret and the key behind every URL, since any anchor serves any program. It can take a name that no node has had.

**Cost.** An anchor that moves to another host needs `driftwood forget`, or a new name. Other anchors no longer learn those of its addresses that its certificate does not name. No format changes, and speed was not measured.
