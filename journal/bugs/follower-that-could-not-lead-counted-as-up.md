# A follower that could not have taken over counted as up

**Found by** an independent review of the leaders.

**How it showed.** The only follower had the wrong `--secrets-key-file`, or no link to the metadata nodes. `status` was green. When the leader's machine died, nothing was failed over.

**The cause.** The leader asked only that a follower answer pings. The follower looked at what it could not decode only after it had won the lease, and in a quiet cluster it never read the metadata.

**The fix.** The boolean in each answer now means that the follower has decoded the records that a leader needs, and has read the lease in the last 12 s. `status` names one that says no, in a cluster of any size, and at once: a roll would otherwise go on to the leader. Only a controller that is new to a small cluster gets 5 s, so that a late starter does not spoil a green status.

**What it missed,** as an independent review of the operator's tools showed: a follower that lacks the journal nodes, or that executors cannot reach. The first now asks the journal nodes whenever it has read the lease.
For the second, executors already kept a connection to each follower. They now say how many are open, and `status` names one that has had too few for 10 s. The follower could not have told: it does not know how many executors to expect.

**Not chosen.** Exiting with the wrong key: a mirror is no snapshot, so its check can fail for a moment with the right one. Comparing mirrors' positions: they stand still in a quiet cluster. Letting the stale read count in elections too: after an outage of the metadata, every takeover would take a second longer.

**Tests.** `a_follower_is_a_problem_while_it_lacks_the_metadata_store_or_the_key`, `an_unready_follower_is_a_problem_at_once_unless_it_is_new_to_a_small_cluster`, `a_follower_is_a_problem_while_it_lacks_the_journal`, `an_executor_that_could_not_follow_the_next_leader_is_a_problem`.

**Cost and limits.** Each follower reads the lease every 5 s, which is a quorum write, and asks each journal node. Anchors do not say which followers they reach, since their questions can go through executors. A follower that runs 0.4.0 still claims too much.

## One journal node

An independent review of `status` found that a follower needed only most journal nodes. With one of three cut off from it, `status` was green. The leader's rack then lost power, the follower could seal no log, and a user was still waiting after 50 s.

A follower is now ready only if every registered journal node has answered it in the last 12 s. Most are still enough to lead. `a_follower_is_a_problem_while_it_lacks_the_journal` now demands that.
The cost is a second question to each journal node every 5 s, and a journal node that hangs while it stays registered also has the followers named.
