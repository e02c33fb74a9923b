# A leader that alone lacked the checkpoint store stayed in office

**Found by** an independent review of the leaders.

**How it showed.** With the leader's links to the store nodes cut, `deploy` failed after 47 s, though the other controller could have done it.

**The cause.** None of the reasons to resign looked at the store.

**The fix.** The leader puts a generation every 3 s anyway. Once that has failed or hung for 3 s, it tries an empty write each second, and asks its followers to do the same. It resigns when a follower's writes have succeeded for 8 s and none of its own has. A follower gets 2 s for a write and the leader 4 s, so a store that is slow for both favours neither. After 12 s, `status` says that the leader cannot write.

**The first version did nothing on store nodes,** and had been tested only on a store in memory. An empty object has no entries, so writing one touches only the metadata. There the leader now asks
the store nodes themselves every 3 s, and a trial succeeds once as many answer as an object has copies. A generation counts for nothing. The same false proof had let a leader blame a few executors for an outage of all store nodes.
A trial with one byte was not chosen: it would leave a ledger to collect every 3 s, and fail on a full store, which no other controller could write to either.

**Not chosen.** Resigning unless executors complain too: idle executors do not use the store, so controllers would take turns through a shared outage. Followers that test the store all the time: that is billed on S3, for an answer that is hardly ever needed.

**Tests.** `a_leader_without_the_store_makes_way_only_for_a_follower_that_can_write_to_it`, `the_messages_of_level_2_keep_their_form`, and `known-issues/fixed/leader_without_the_store_nodes_makes_way.py`.

**Cost and limits.** Two new messages between controllers, so below format level 3 the leader only reports. It takes about 15 s. Among three controllers the lease may first go to another that is cut off, which then resigns too. A follower that alone lacks the store is not reported: it could still fail programs over.
