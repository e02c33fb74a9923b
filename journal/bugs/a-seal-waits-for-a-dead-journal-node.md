# While one journal node is down, a restart of a second can stall a failover

This bug is open. No change to the seal can fix it safely. A change to how entries are confirmed could, at a price, and has not been made.

**How it shows.** An executor dies. Of the three bookies of one of its open ledgers, A has restarted since the ledger was made, and C is down. The log cannot be sealed, so its programs wait, and `status` says so.
Nothing is lost. The wait ends when C returns, or when [an empty node stands in for it](../../docs/operations/runbook.md#journal-nodes).

**The cause.** A bookie that has restarted [may have an old disk](../old-and-empty-journal-disks.md), so it is not believed when it lacks an entry.

## Exactly what is left

A has restarted and C is down in each row. B has run throughout.

| The open ledger was made with | The seal | Why |
|---|---|---|
| A and B | ends | C [was sent nothing](a-lost-journal-node-went-unrecorded.md), so B has every confirmed entry. |
| B and C | ends | The same, with A in C's place. |
| A, B and C | **waits** | A and C may have confirmed an entry that B had not got yet. |
| A and C | **waits** | Only they had the entries. |

It waits too if B has restarted as well and C is a member, [as after a power cut](a-power-cut-needs-every-node.md).

A living writer leaves such ledgers: about a second after a bookie's connection closes, and within some ten seconds if the bookie falls silent or is back from [a reboot](a-spare-ledger-missed-a-reboot.md). That takes two bookies and the metadata store.
If only the spare has that bookie, silence takes about 65 s to notice, and a paused process is not noticed until the spare is used.
So the executor must die before it could do that, or A must restart between the executor's death and the seal. Losing a rack with an executor and C in it, just as A restarts, is enough.

## Why no seal can do better

Take two histories that are the same until a moment when all three have the entries before 100. A's disk is copied at that moment.

| | Then | Confirmed entries |
|---|---|---|
| 1 | A few milliseconds pass with no entry. Then C's rack is lost, with the executor and an anchor. A's machine loses power, and comes back with its own disk. | 100 |
| 2 | In those milliseconds the executor sends entry 100. A and C sync it, and B's copy is held up. The anchor shows a user the output. Then the same faults follow, but A comes back with the copy. | 101 |

Every node that can be asked is in the same state in both. A has the same disk, byte for byte, and no memory. B never got entry 100. The metadata store is told nothing when an entry is confirmed, and
it shows one more boot of A in both. All the others that knew of the entry were in the rack.

So a seal acts alike in both until that rack returns. In the second it cannot end the log after entry 100, which nobody else has. If it ends the log before, the program
contradicts what a user has seen. That history has one old disk and destroys no other, which [guarantee 10](../../docs/guarantees.md#10-any-one-node-can-be-lost) covers. So the seal must wait in the second, and therefore in the first.

This rests only on A and C being able to confirm an entry with no other node told of it. In the table's last row, *any* protocol has to allow that, if it tells only these three of each entry and goes on while B is away:
let B be cut off well before the copy is made, and come back after the rack is lost. A note that B was left out is the same in both histories, and does not say how many entries followed.

## Options

| Option | Verdict |
|---|---|
| Believe a bookie that is back on the same disk, by its id or [its boots](unmounted-journal-disks-set-programs-back.md) | Unsafe. The copy has the same id and the same boots. |
| Give up on C after some time | Unsafe. Time does not tell the histories apart. |
| Ask the anchors what has got out | Unsafe unless every anchor answers, and a lost rack can take one. Checkpoints and drafts would have to be asked for too. |
| Confirm an entry only once **all** of a ledger's bookies have it, and record in the metadata store that one is left out before going on without it | Safe, and it cures the third row, which is what the test plays: B would have every confirmed entry. It leaves the fourth. Output would wait for the slowest of three disks. Any one bookie's pause would stall it for a timeout and a write to the metadata store, where it now costs [3 ms](../why-bookkeeper.md#cpu-goes-to-syncs-not-bytes), and for as long as that store is out. It is another replication protocol, with another stored format. |
| Record in the metadata store how far a ledger goes before confirming any entry, or, with the option above, any entry that only two bookies have | It would cure both rows, since the store then tells the histories apart, and A can be checked against it. Output would wait for a write to that store after each write to the journal, and stop while that store is out. Not built, and its safety is not proved. |
| Have a bookie note each ledger's last entry under `/run` before it acknowledges, and believe it beyond that entry | It would cover a process that restarts on a machine that stays up, and no reboot. A fingerprint of the disk is not enough, since a bookie skips a damaged record of its write-ahead log. It adds a format, a write on every entry's path, and a way to lose confirmed entries. Not built. |
| Five bookies, with each entry confirmed by three | Safe, and it cures both rows while the other three have not restarted, since three of them meet every quorum. It needs five journal nodes. |
| Wait | This is what we have. |

**Tests.** `expected_failure_programs_fail_over_while_a_rack_is_down_and_another_bookie_has_restarted` plays the stall. `an_old_disk_and_a_lagging_bookie_cannot_end_a_ledger_between_them` plays the second history
for the third row on the seal's state machine, and `an_old_disk_and_a_lagging_bookie_do_not_shorten_a_ledger` for the fourth on real bookies.
