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

**What is left.** Whoever has only the token, as curl, a browser and `--api http://` do, cannot check the listener. `up --tls` lets them.

**Cost.** Each such call takes a new connection and one more round trip; not measured. `cluster.json` gains `node_key`.
