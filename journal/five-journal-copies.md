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
- It is off by default, since a small cluster rarely has two faulty journal nodes, and the journal is on every event's path.

## Zones

The zone is stored after the rack, in the same znode. One function, `neighbours`, counts the copies in a bookie's zone and rack. Placing, mending and `status` all compare that, for store nodes too.
A zone that is down keeps its place in a new ledger if another would otherwise get a majority. So nine nodes with a zone gone write 2, 2 and an absent one, and not 3 and 2.

## What failed

A writer whose copies were in different racks stopped looking for a better ensemble. When the first nodes with a zone joined, its ledger counted as crowded, and `status` stayed red until it rolled by age.
The test with real nodes found that. Writers now keep looking, every 20 s.
