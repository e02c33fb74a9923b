# After a power cut, two of three journal or metadata nodes are not enough

This bug is open, and has no safe fix.

**How it shows.** All machines lose power, and one journal node or one metadata node stays down. Nothing runs until it is back. Nothing is lost, and `status` names the node.

**The cause.** After a reboot nothing shows that a disk is not an old copy, so neither [a journal node](../old-and-empty-journal-disks.md) nor [a metadata node](../old-and-empty-metadata-disks.md) is believed when it lacks something.

**Why no fix is safe.** We promise that writes go on with one node down, and that one old disk loses nothing. Take two histories that are the same until some moment, at which A's disk is copied.

| | Then | After the power cut, with C down |
|---|---|---|
| 1 | The power fails at once. | A and B have everything. |
| 2 | B stops. A and C confirm more writes. The power fails, and A comes back with the copy. | Only C has those writes. |

A's and B's disks are the same in both, byte for byte, and neither machine has any memory left. Whatever the two do in the first history they do in the second, where going on loses confirmed writes: output that
users have seen, or an epoch, and so a program forks. That holds for any protocol, since B cannot note that it was left out while it is down. Only something beyond those two disks can tell the histories apart:

| Witness | Why not |
|---|---|
| A counter in hardware that survives a reboot and cannot be rolled back | It would have to be raised with every write, and most virtual machines have none. |
| A note on other nodes' disks that B was left out, before the first write without it | The note is a replicated write with the same problem, on nodes that may be down too. In the journal it would also put the metadata store on the path of output. |
| Five nodes, with writes on four | It bears one node down and one old disk together, at the price of another quorum in both stores. |
| An operator, who knows that no disk was restored | This is what we have. |

**If the third machine never returns,** the operator [starts an empty node at its address](../../docs/operations/runbook.md#a-power-cut). That counts as the one bad disk, and the other two have everything between them.

**Tests.** `after_a_power_cut_an_empty_bookie_stands_in_for_a_machine_that_never_returns`, `after_a_power_cut_an_empty_node_stands_in_for_a_machine_that_never_returns` and
`after_a_power_cut_two_nodes_with_current_disks_go_on_alone_if_an_operator_trusts_them`. `an_old_disk_that_is_trusted_loses_writes` plays the second history on real servers, and
[the expected failure](../../known-issues/power_cut_needs_every_journal_and_metadata_node.py) the first.
