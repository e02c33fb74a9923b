# An executor's key made an administrator

**Found by** an independent review, by reading. [An earlier verdict](../verdicts/keys-logins-and-shares.md) said that no fix was possible without a new design.

**How it showed.** With an executor's certificate, which a `join` token gets, a client of the metadata nodes could write `cluster/tokens`, or any other record. The next leader would believe it, and could be made to accept a token, or to send the secrets.
The same certificate was also greeted on the ports on which metadata nodes elect and follow each other.

**The cause.** ZooKeeper checked only the authority of a caller's certificate, and every znode was open to anyone.

**The fix.** The node that has a client's connection names it `controller` or `node`, by its certificate. ZooKeeper passes that name on with each write, and its leader refuses a `node` any write under `/driftwood`, except to the chains of logs and to create the cluster's id. A caller with no name counts as a `node`.
Since the leader believes its followers about those names, both ports for peers now take only a metadata node's certificate. Journal and store nodes' keys are contained in the same way.

| Option | |
|---|---|
| ZooKeeper's access lists, as the review proposed, at 400 lines or more | Each znode stores its list, so those of levels 1 to 4 would need a migration, and be open until it had ended. Every writer would have to set the right list. |
| Sign each record with the controllers' key | An old record still has a good signature, so a revoked token could be put back. Deletions have none. |
| **Judge the path and the role in the leader** | About 60 lines of Java. Nothing is stored, and no client changes. |
| Name the provider in `ssl.authProvider` | ZooKeeper then takes its TLS context from the provider, and certificates would no longer be reloaded. Replacing the provider of the scheme `x509` keeps ours. |

We followed the other ways from an executor to a controller. Controllers sign machine code and never load any, so the key that executors have for that runs nothing there. Secrets reach anchors through executors under a key that those lack. Every secret is bound to hosts, which the anchor checks.

**What it costs.** Up to three matches of a pattern for each write that is not a controller's. It was not timed. A certificate that names no role still has them all.

**What is left.** An executor still reads every conversation, and can destroy or forge any log or checkpoint, since it must be able to take over any program. It can send a secret to that secret's own hosts. With the embedded metadata store, whoever can write its folder can write any record.

**The test** is `only_a_controllers_key_writes_records`, in `crates/driftwood/tests/security/records.rs`. It fails without either half of the fix.
