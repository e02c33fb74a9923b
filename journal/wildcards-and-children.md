# Wildcards, children, and what anchors know of one program

2027-01-01

**The problem.** Agents browse, act with their own user's token, and start sub-agents. A rule named one host and allowed anything there, a secret belonged to
an app, and the only way to start a program was the cluster's one token. A leaked URL could be revoked only by removing its program. Nothing here was measured.

**A wildcard becomes a rule for one host** as the guest connects, marked `public_only`. The anchor, its pool and the checkpoint thus never see a pattern, and the
executor checks a worker's claim with the same function. The anchor resolves the name, drops what is not public, and dials the very address that it checked.
`wasi:sockets` connects to addresses, so each name that is looked up gets a number. A hash would need no table, but cannot be turned back into the name, and a
table of all names would grow with a program's age. So the latest are kept, and no number is used twice.

**`allow` refuses a doubtful path,** and does not normalise it. We would have to normalise as the server does, and servers differ. The price is that an API
with `%2F` in its paths cannot be narrowed by path.

**A host that no rule covers is logged in the program's console.** The refusal happens in the worker, where a replay would repeat a line in the node's log and a loop
would fill the disk. The console is bounded, is part of the replayed state, and is where the program's author looks.

**Children are effects** to a host that does not exist, so every language has them with no SDK.

| | |
|---|---|
| A rule to the API, with a scoped token | Tokens have no scopes, and the answer would hold the child's URL. |
| New host calls | One for each of three languages, and a second kind of effect to journal. |
| **The anchor answers, and asks the controller** | Starting is already safe to repeat, by `request`. That now names the parent, which also says whose child it is. |

A call joins the effect to the child's stream by a connection over loopback. A pipe in memory would be cheaper, but would be one more thing to hand over when an anchor is
replaced. The simulation has no children.

**A URL's generation and a program's own secrets** are one record, which most programs do not have, sent to every anchor. They could have come with the program's
`Attach`, but then secrets would pass through executors, and a rotation would wait for one. The generation is in the credential, so a new URL works at an anchor that has not
been told yet, and revokes the old one there.

**Keep-alive is only towards the user.** A load balancer sends different users' requests down one connection, so each is routed and checked afresh, and a connection is kept only
after an answer whose length is stated once and plainly. Otherwise a program could answer somebody else's user.
