# Two copies of a journal ledger stayed in one rack, under a green status

**How it showed.** In about one new seed of 1,000, with four journal nodes in three racks. One paused for half a second, and a little later the rack with two lost power. A dead
executor's log could not be sealed until that rack was back. Had its disks been lost, confirmed entries could have been too. The same followed when a ledger was made while a whole rack was gone.

**The cause.** A new ledger took the three best nodes that answered, even if two shared a rack, and those two could confirm an entry between them. Writers, repair and `status` counted
only nodes, so the ledger then looked whole.

**The fix.** All four now count racks.

- A rack that is slow or gone keeps its place in a new ledger, which records its node as absent. Entries are then confirmed by two racks, as in a cluster of three nodes.
  Two nodes of one rack confirm entries only while no other rack answers.
- A writer leaves its ledger as soon as a new one would reach more racks, or as many and more nodes.
- A ledger is *crowded* if two of its copies share a rack while some rack has none. `status` counts it against a node of that rack, which is thus *down* or *catching up*.
- Repair still makes a lost copy again in a used rack if it must, and moves it once an unused one takes writes.

**Tests.** `a_log_that_began_while_one_rack_was_slow_outlives_another_rack`, `a_log_that_began_while_racks_were_gone_is_reported_and_mended_and_outlives_another_rack`,
`while_one_rack_is_gone_no_entry_is_confirmed_by_another_alone`, and `copies_that_were_made_again_in_a_used_rack_are_reported_and_move_once_their_own_is_back`.

**Cost.** While one of three racks is gone, open ledgers have two copies in two racks, where they had three in two. A further node's loss then makes writers wait for a new ledger, and can
make a seal wait. A rack that is given up for good is a problem in `status` until a node runs in another, or its nodes' addresses have been started with another `--rack`.
A writer reads the list of nodes once for each ledger, and every 20 s if the cluster has fewer than three racks. None of this was measured. No format changes.

**What it does not cover.** Journal nodes that were only ever put in one or two racks share them, and `status` is green.
