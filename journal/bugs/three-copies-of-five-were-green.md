# Open ledgers with three copies of five were green

**Found by** an independent review of the operator's tools, after [five became the default](../five-journal-copies.md#five-by-default).

**How it showed.** In racks of two, two and one, a journal node was restarted, and `status` turned green. Two others and an executor then went down, and the seal waited for them. Forty seconds later it would not have.

**The cause.** While the node was down, new ledgers rightly got three copies. Such a ledger is whole, so nothing was missed on it, and its writer looks for a better one only every 20 s.

**The fix.** An open ledger misses the bookies that a new one would have. That is the one function by which `status` reports and a writer moves on.

**Not chosen.** Looking every second. That only narrows the gap, and where five can never be had, every writer would read the list of bookies each second for ever.

**Test.** `once_nothing_is_missed_after_a_restart_any_two_of_five_may_be_down`.

**Cost.** In such racks, a roll waits up to 20 s longer for each journal node.
