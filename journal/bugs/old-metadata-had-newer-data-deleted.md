# Metadata that was put back had all newer data deleted

**Found by** reasoning, during [an earlier fix](data-was-deleted-on-one-servers-word.md).

**How it showed.** All three metadata nodes are put back to one backup. The records add up, and every ledger that is newer is an orphan, which bookies delete after their grace of six hours. The newer disks are then useless.

**The cause.** Bookies deleted orphans on their own authority, whether or not any leader had custody. And with store nodes nothing raised a doubt, since the index of the generations goes back with the rest.

**The fix.**
- Every 3 s a store node raises a count in the metadata, and then on its disk. If the metadata's is the lower, it creates `/gone-back`. While that exists, the leader is in doubt, and the transaction that condemns an orphan fails. `claim-store` removes it.
- A journal node deletes an orphan only if a leader has confirmed a generation since the grace ended, which the leader shows by writing `/vouched`.

**Not chosen.** Comparing zxids: a restored ensemble begins a new epoch, which may be above all that the bookie saw. One count for all nodes: the others could raise it past a node that starts late.
A flag that a leader in doubt sets: there may be no leader for six hours.

**Tests.** `metadata_that_is_put_back_has_no_newer_file_deleted_until_the_store_is_claimed`, `a_ledger_outlasts_its_grace_while_no_leader_vouches_for_the_metadata`.
The two older tests of journal nodes' orphans have no controller, and now vouch in its place.

**Cost.** Every 3 s, two small writes to ZooKeeper and one sync for each store node, and a write and a read for each raise. Not measured. New journal nodes keep their orphans while 0.4.0 leads.

**What is left.** A leader has custody of old metadata until the first store node has reached it, which takes a running one 3 s. A backup from the last 3 s is not told from the present.
