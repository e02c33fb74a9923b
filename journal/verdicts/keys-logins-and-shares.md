# Verdicts: keys, logins and shares

These are weaknesses that this journal had admitted, or that a reading against outside specifications found.

| The failure | Verdict | Why |
|---|---|---|
| A join token gets an executor's key, which opens every store and signs machine code. | No fix is possible without a new design | An executor must write the stores and read any program that fails over to it, and the stores know no roles. SECURITY.md now names the token too. |
| A child that 0.3.0 had already orphaned uses the cluster's secret in place of its parent's own. | No fix is possible | 0.3.0 deleted the parent's secrets with it, so nothing says whether there were any. Refusing every secret would stop the orphans whose parents had none. The secret's binding still holds. SECURITY.md now says so. |
| One team can use up all apps' reservations for tickets. A revoked ticket keeps the leader making empty commits. | Fixed | [Shares](../bugs/one-team-used-up-the-leaders-pools.md) |
| `rm` and `rotate-url` refuse a name that has tickets and no program. | Fixed earlier | Both delete the reservation. The review's script holds. |
| An anchor that is cut off from the leader keeps withdrawn logins and secrets. | Fixed, from format level 3 | [Executors carry them.](../bugs/a-cut-off-anchor-kept-a-withdrawn-login-and-secret.md) |
| An anchor that reaches no other node accepts a withdrawn JWT. | Fixed | [The user did reach the program](../bugs/a-withdrawn-login-waited-out-a-partition.md) once the cut healed. |
| Metadata nodes check a peer's name and not its role. | Fixed earlier | [They refuse an anchor's certificate.](../bugs/metadata-nodes-believed-an-anchor-on-their-peers-machine.md) Journal and store nodes still check no role when they dial, as SECURITY.md says. |
| An anchor's key is sent every secret, and the key behind every URL. | Not a bug | Any anchor serves any program, with no controller, and it is the anchor that adds secrets. Anchors for some apps only would be a feature. |
| Without TLS, another local user who takes the API's port reads and answers what curl or a browser sends there. | No fix is possible | Plain HTTP cannot check a server, and [nothing can keep the port](../bugs/a-local-user-got-the-token-from-a-stopped-cluster.md). The token is worth nothing to that user, and `up --tls` ends it. |
| Four slow modules hold up every other deploy. | Fixed for one team or app | It gets [two compilers of four](../bugs/one-team-used-up-the-leaders-pools.md). Two teams can still occupy all until the compiler's time limit, since each compiler may take gigabytes. |
| Streams take turns on a link one by one, and not by program. | Fixed | [Programs take turns.](../bugs/one-programs-children-stalled-an-anchors-questions.md) |
| A flood overwrites the audit log. An entry knows only of refusals that come at once. | Not a bug | The manual promises the last 16,000 of each kind, and the leader's log has them all. A longer history needs another store. An entry says who asked, and is saved before the outcome is known. SECURITY.md now states the bound. |
| An anchor refuses an allowed server as "the cluster's own". | Fixed, but open while another node stays down | [The first fix did not cover the soak.](../bugs/an-unused-port-stayed-closed-under-faults.md) That a living executor's port counts on every host is by design, and in the manual. |
| Clerk's session tokens and Cognito's access tokens are refused, having no `aud`. | Not a bug | Without `aud`, a token for any of the issuer's services would open a program. Checking another claim would be a feature. The manual now says so, and how to get round it. |
| A resuming client cannot renew its token, so a reconnect fails once that has expired. | Fixed earlier | Taking a connection up checks all but the expiry: `an_expired_credential_takes_a_connection_up_and_begins_none`. |
