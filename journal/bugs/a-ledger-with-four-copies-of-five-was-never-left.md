# A ledger with four copies of five was never left

**Found by** a run of CI on an overloaded machine.

**How it showed.** `with_five_copies_one_bookie_down_and_another_wiped_stop_no_append_and_no_seal` waited two minutes for no copy to be missing, with all five journal nodes well.
An operator would have seen `status` report missing copies until the ledger was left for its age, which for an empty one is a day. No entry was lost.

**Cause.** `status` and the writer judged a ledger by different rules. With three nodes in one zone and two in another, a ledger gets three copies or five by default, depending on its id.
If a node of the smaller zone is slow just as the ledger is made, it gets five, of which one is absent. `status` counted that copy as missing.
The writer asked each second what a new ledger of the same id would get. The answer was three copies, which is fewer than four, so it stayed. Repair does not touch open ledgers.

**Fix.** One function, `missed_on`, says which copies a ledger misses. `status` reports those, and a writer leaves a ledger that misses some once a new one would miss none.

**A wrong guess.** The test's name points to the log with `?copies=5`. No such log got stuck in any layout. The test has a second log, with the default number, and that kind did.
The failed run's disks were gone, so the cause was found by reading, and then shown on simulated nodes in the same layout.

**What was rejected.** Asking with another id each time: that ends the wait only by luck, and never in a layout where every id gets three.
Not counting the absent copy: the node is well, so the writer can do better.

**Tests.** `no_ledger_stays_short_of_a_copy_because_bookies_were_slow_as_it_was_made` had 14 stuck cases without the fix, all with two zones of unequal size.
`writers_settle_on_their_ledgers_while_bookies_stay_slow_or_down` holds that the new rule causes no endless rollover.

**Cost.** One more rollover for such a ledger. Its successor may have three copies, as it would itself have had with no node slow.
