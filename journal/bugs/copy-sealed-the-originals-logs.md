# A copy of the metadata sealed the original's logs

**Found by** an independent review of custody, by reading.

**How it showed.** The metadata nodes of a replicated cluster were paused, and copies of their disks were started at other addresses, with a controller and an executor. The copy led, and the original's program stopped answering.

**The cause.** A copy names the original's journal and store nodes by address. With store nodes it has its own index, so it sees none of the original's generations. It looked for the original only at the old metadata nodes, and took their silence for its absence.

**The fix.** A bookie registers with one set of metadata nodes, so it already says whose it is. A controller that finds the metadata on other disks than its last leader did does not stand for election until every bookie that is named has registered there.
So it seals, deletes and dials nothing. This holds on S3 too, where a copy in doubt used to lead after 10 s, and seal.

- A copy begins with the original's registrations. One counts only if it was made in ZooKeeper's present epoch, or has lasted two session timeouts in it.
- Metadata that is at other addresses, or is seen through a single node, may be sound. There one registered bookie is enough, and no cluster works with fewer. That catches a snapshot of whole disks.
- Metadata on known disks at a known address waits for nothing. Any wait ends once a leader with custody notes a generation.

| Not chosen | Why |
|---|---|
| A greeting on each connection, which the bookie checks against its own metadata nodes | A bookie that is cut off from those would refuse a sound cluster's seals, and 0.4.0's clients send none. Not built. |
| An id for each copy, on the bookies' disks | It would have to be drawn when the metadata's disks change, and a wrong guess would lock a sound cluster out of its journal. |
| Waiting only for bookies that answer | An original that is cut off would be sealed as the network healed. |
| `claim-store` as the operator's word | It needs a leader, and a leader seals. The word is `--trust-metadata`, for one start. |

**Tests.** `a_copy_that_reaches_only_the_originals_journal_and_store_nodes_does_not_lead`, `a_copy_waits_for_its_bookies_to_join_it_and_a_sound_cluster_does_not`.

**Cost.** After all metadata disks are restored from copies, controllers wait for every bookie, and up to 20 s more. If one was ever retired, that takes `--trust-metadata`. Each start of a controller asks each metadata node one more question.

**What is left.** The check is the controller's, so a copy that is started with 0.4.0 does as before. So does a snapshot of whole disks that has a bookie of its own and also reaches the original's.
