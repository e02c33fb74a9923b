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
on, or if the only node that has not restarted is the one that is down, so the simulation keeps its excuse for that. [Why that is left](a-seal-waits-for-a-dead-journal-node.md).
