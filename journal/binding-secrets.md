# Binding secrets to apps and hosts

2027-01-01

**The problem.** Secrets had one namespace. An independent review deployed an app with a rule that named another app's key and its own
server, and was sent the key. A secret now has a set of apps and a set of hosts.

**Where to check.** At deploy alone is too early: a program keeps its rules for life, a secret may be set or bound anew afterwards, and
the rule that the anchor follows is part of the program's saved state. At the anchor alone, a mistake shows only as a 502 in
production. We do both.

**How the anchor knows a program's app.**

| Option | Why not |
|---|---|
| In the rule that opens the effect | That is saved in checkpoints, which whoever writes to the store can change. |
| The controller lists every program's app for every anchor | 40,000 entries, and a new program could not call its model until each anchor had heard. |
| A token that the controller signs for each program | An executor could show the token of any program that it has hosted, and can rewrite the metadata. |
| **The executor says so when it attaches** | Chosen. It comes from the assignment, and the anchor already believes that executor about which program is speaking. |

The host needs no trust: the anchor checks the address that it is about to dial.

**What is left unsaid is never left open.** `--host` alone could have meant "any app", and `--app` alone "any host". Either would make
one flag weaker than none, so the missing half is bound by the first deploy, as both are without flags. A binding that a deploy makes
has the scheme and the port: otherwise a redeploy could send the key in plaintext, or to another server on the same machine.

**A secret that is set after the deploy** goes to the first app that named it, so the controller records that order. Refusing the second
deploy instead would have made `deploy a; deploy b; secret set --app a --app b` fail over a secret that did not exist yet.
