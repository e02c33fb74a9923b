# A new controller would have deposed a quiet older leader

**How it showed.** It was found by reading, when level 4 was opened. The step from level 1 was already meant to refuse to run beside an
older leader, so the first plan was to change one constant and use that again.

**Cause.** The refusal waited to see the lease renewed. Its test had a leader that renewed it ten times a second. But a leader whose followers are
in touch renews it every 5 s, while a controller that cannot speak to the leader claims a lease that has been unchanged for 1.5 s. So a new controller
under a new name would have raised the level beside a living cluster, and every old node would have exited.

There was a second way to the same end. A controller greeted nodes as soon as it had read the lease once, at its own level. An old node keeps
calling every controller, and exits at the first that names a newer level. So even a controller that went on to refuse would first have ended the old
anchors, and their users' connections.

**Options.**

| Option | Verdict |
|---|---|
| Call the old leader, and refuse if its handshake names an older level | Quick, but silence proves nothing, so the lease would still be needed behind it. |
| **Watch the lease for 6.5 s, and hang up on everybody meanwhile** | One rule, which executors already followed. It adds 6.5 s to the step, once. |

**Fix.** `wait_until_stopped` in `older_cluster.rs`, before a controller writes or greets.

**Tests.** `a_controller_takes_over_from_an_older_leader_only_if_that_has_stopped` has a leader that renews every 5 s and a node that keeps calling.
`resuming_users_lose_no_byte_in_the_step_and_the_two_releases_refuse_each_other` does it with the old binary.
