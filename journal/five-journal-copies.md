# Five journal copies, and zones

2027-01-08

## The problem

With three copies, one node down and another just restarted [block a seal](bugs/a-seal-waits-for-a-dead-journal-node.md). A review reckoned that with 30 journal nodes in that state, 13 to 33% of
rack losses would block some log. And copies knew racks, but not zones.

## The choice

`?copies=5` gives new ledgers five copies and three acknowledgements. A ledger's quorum was always in its own metadata, so no format changes, and nodes with different settings work together.

| | 3 of which 2 | 5 of which 3 |
|---|---|---|
| A seal needs | 2 that have not restarted, or all 3 | 3 that have not restarted, or all 5 |
| Disks that may have gone back | 1 | 2 |
| Bytes sent and stored, by arithmetic | 1 | 1.67 |

- **Four of five after a power cut** would let a cluster start with a node missing. It is safe only if at most one disk has gone back, so we kept "all five".
- **Four copies with three acknowledgements** also seal with two faulty nodes, but then confirm nothing.
- **Two lazy replicas** would save syncs. Not built: one of the five is lazy.
- It was off by default at first, since a small cluster rarely has two faulty journal nodes, and the journal is on every event's path.

## Zones

The zone is stored after the rack, in the same znode. One function, `neighbours`, counts the copies in a bookie's zone and rack. Placing, mending and `status` all compare that, for store nodes too.
A zone that is down keeps its place in a new ledger if another would otherwise get a majority. So nine nodes with a zone gone write 2, 2 and an absent one, and not 3 and 2.

## What failed

A writer whose copies were in different racks stopped looking for a better ensemble. When the first nodes with a zone joined, its ledger counted as crowded, and `status` stayed red until it rolled by age.
The test with real nodes found that. Writers now keep looking, every 20 s.

## Five by default

An independent check lost a rack while another journal node restarted, and users waited for the rack. So among five journal nodes, living or not, five copies are now the default.

Counting the registered nodes is not enough, since five copies are sometimes worse than three:

| Nodes | Five copies | Three |
|---|---|---|
| Five, of which two were retired | The next death blocks the seal | Bear it |
| Five, of which three are down | No ledger can be made | Go on with two |
| Three in one rack, and one in each of two more | That rack confirms alone, so its loss loses entries | Bear any rack |
| Two, one and one in three racks, and one down | The loss of the first rack blocks the seal | Bear any rack |

So each new ledger works out both ensembles from the nodes that have answered, and takes five unless the loss of some node, rack or zone would harm those more (`bookkeeper/src/proto/ensemble.rs`).
A writer with three looks for five every 20 s while there is a spare node.

Nothing removes a retired node from the list. With four nodes left, every ledger would have lacked a copy for good, and `status` would have turned red with the upgrade. So unless the URL asks for five, a ledger that is as safe as a
whole one of three does not miss its copies on nodes that are gone.

No format changes, and 0.4.0 seals and reads such ledgers. A leader of 0.4.0 does report the copy that is missing on a retired node. `crates/journal/tests/default_copies.rs` has the tests, one of which compares the default with three copies
in eight layouts, with up to three nodes down and then a rack lost.
