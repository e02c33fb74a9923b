# A writer that lost a journal node told nobody, and a seal waited for a node that had nothing

**How it showed.**

- An executor was cut off from one journal node. All that it then acknowledged had two copies, and `status` was green for up to five minutes.
- One journal node had been down for 35 s when a second lost power together with an executor, and came back. The executor's log could not be
  sealed, though its ledgers had been made without the first node.

**The cause.** A writer kept its ledger until a full ensemble was to be had, so the metadata went on saying that all three had it. And
where the metadata did say that a node was absent, recovery still waited for that node to say so too.

**The fix.** A writer that loses a node moves to a new ledger after a second, even if that has only two nodes. The new one's metadata records
who is absent, which `status` reports. In an open ledger, an absent node was never sent anything, so recovery counts it as lacking every entry
without asking. It and one node that has not restarted, and is fenced, end the ledger.

**Tests.** `a_writer_records_a_lost_bookie_and_its_log_is_sealed_without_it_though_another_restarts`, and
`a_bookie_that_was_sent_nothing_and_a_reliable_one_are_enough_but_a_restarted_one_is_not`.

**Cost.** One more ledger for each log when a journal node is lost. A seal still waits if a second node restarts before the writer has moved
on, or if the only node that has not restarted is the one that is down, so the simulation keeps its excuse for that.

**Why that is left.** Say that A has restarted, B is down, and C has run throughout, and that A and C both lack entry 100. Either it was never confirmed, or A and B
confirmed it and A came back with an old disk. A and C answer the same in both cases, and ending the ledger at 100 would lose a confirmed entry in the second. Only B can tell.
To do without B, A would have to prove that its disk is current, which after a power cut nothing on that machine can. So for a machine that has rebooted
[no fix is safe](bug-a-power-cut-needs-every-node.md).

A process that restarts on a machine that stays up could be covered. A fingerprint of the disk is not enough for that, since a bookie skips a damaged record of its write-ahead log and so cannot tell
that it has lost entries. It would have to note, in a mapped file under `/run` and before each acknowledgement, the last entry that it was sent of each ledger, and a seal would believe a restarted node beyond that
entry. That has not been built. It adds a flag, a format and a way to lose confirmed entries, to shorten a wait that needs an executor, a journal node and a second journal node to fail within about a second.
