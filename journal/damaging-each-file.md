# Damaging each kind of file

No one node's disk may cost a program. `damage_to_a_file_of_each_kind_of_node_in_turn_loses_nothing_and_needs_no_operator` kills a journal node, a metadata node, a store node and an executor
together, under load. In one file of each of the first three it zeroes a block, flips a bit, cuts off half or deletes it. They must start with no help, `status` must turn green, and 40 stored objects
must read back. The next three nodes then have their turn, which makes a rolling restart. At the end every executor loses its disk, and the programs verify their heaps.

`make test` damages only the files that hold the data. With `EVERY_FILE=1` it takes every kind that it finds on the disks. We ran that once, on three busy cores, in 24 minutes:

| Node | Kinds of file | Files damaged | Programs lost, or nodes that needed an operator |
|---|---|---|---|
| Journal | 29 | 113 | 0 |
| Metadata | 8 | 116 | 0 |
| Store | 7 | 116 | 0 |

In three turns a journal node's index had no table file to damage.

**What it does not show.** The damage is always in the middle of a file. A bit that flips in the cluster's id, in a bookie's `VERSION`, makes the node refuse its disk as another cluster's,
and an operator has to empty it. The other two journal nodes are up, so a seal seldom needs the damaged one: `one_damaged_entry_log_does_not_keep_a_ledger_open_after_all_three_bookies_restart` covers that.
