# Another user of the machine got a stopped cluster's token

**How it showed.** A stranger listened on the API's port while the cluster was down, and `driftwood status` sent it the token. With that it listed
every URL, and joined as an anchor, which is sent the secrets. A stranger could also have `up` delete a private directory's files, or hang it.

**Cause.** Commands, `up`'s own polling and a follower that forwards all sent the token to whatever had the port. The token was also the node key.
The registry of ports under /tmp was used whoever had made it, and anybody could lock it.

| Fix | Test |
|---|---|
| Without TLS, those callers first have the listener prove, on the same connection, that it has the node key. The proof covers the port, so it cannot be relayed. | `a_command_sends_no_token_to_whoever_has_the_port_of_a_controller_that_is_down` |
| `up` makes a node key of its own, which is never sent. | `no_port_tells_a_caller_without_credentials_anything_of_a_program` |
| The registry is private. One that is a link, or another user's, is left alone, and `up` does without it. | `a_registry_that_is_a_link_is_left_alone_and_a_real_one_is_closed_to_other_users` |
| `up` used a `--dir` that another user had made first, with a key or links of their choosing. It now refuses one that is, or whose cluster files are, neither the caller's nor root's. | `up_refuses_a_directory_or_a_key_that_another_user_has_planted` |
| A dashboard that was left open sent the token to the port every second. Its link now has a token that only one controller's process knows, so whoever has the port next is sent a dead one. | `the_token_in_the_dashboards_link_is_worth_nothing_once_its_controller_has_ended` |
| curl cannot check the listener, and sends it the token. So the API checks the caller instead: it asks the kernel whose socket is at the other end, and takes the token only from the cluster's owner or root. A socket that has been closed passes for root's, and so counts as nobody's. | `a_local_clusters_token_is_worth_nothing_to_another_user`, `a_connection_has_a_user_for_just_as_long_as_it_is_open` |

**What is left.** The stranger still reads and answers the call that it is sent, as with any plain HTTP. `up --tls` prevents that. Scripts rely on plain HTTP, a fixed port and a bearer token, and within those:

| | Why not |
|---|---|
| Some process keeps the port | `down` promises to leave none, and none outlives a reboot or a kill of all nodes. Those are the very times when the port is free for long. |
| A new token after each outage | It works only if no caller keeps the old one, and a script that polls through an outage is just the one that does. It would be locked out by every crash of the only controller. |
| A port below 1024, or a Unix socket | The first needs root, and the second is no URL that a stock client opens. |

**Cost.** Each such call takes a new connection and one more round trip; not measured. `cluster.json` gains `node_key`. After a controller's restart, the dashboard needs a new link.
A cluster that several users share, or that is behind a proxy of another user's, needs `--tls`. Each call with the token asks the kernel one question; not measured.
