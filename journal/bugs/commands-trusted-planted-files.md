# Commands trusted files that another user had planted

**How it showed.** An independent review made a cluster's directory under /tmp before its victim did. `up` refused it, but the `down` with which a script cleans up did not: it emptied the file that `run/lock` was a link to,
and would have killed any process that `cluster.json` named. `secret set` would have sent its secret to the API named there. Also, a binary under /tmp with no `.deps` of its own ran the jars in `/tmp/.deps`, whoever had put them there.

**Cause.** Only a plain `up` looked at the directory's owner, and did so before it made the directory. The search for `.deps` went up to the root.

| Fix | Test |
|---|---|
| The owner is checked wherever a cluster is locked or its `cluster.json` is used, after the directory exists. | `no_command_acts_on_a_cluster_that_another_user_has_planted` |
| In a directory that anybody may write to, a `.deps` counts only if it is the caller's or root's. | `no_server_is_run_from_jars_that_another_user_has_planted_above_the_binary` |

**Cost.** Root can no longer run commands with another user's `--dir`. It can run them as that user, or use `--api`.
