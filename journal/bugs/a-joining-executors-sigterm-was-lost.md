# An executor that got SIGTERM as it joined did not leave

**Found by** an independent review of the leaders, as a lead from reading.

**How it showed.** In the executor's rig, it said that it was leaving before it had been admitted, and never again. A leader heeds only a newcomer's vitals. It would give that executor programs, which then fail over when `--leave-within-s` runs out.

**The fix.** It says so once it has had an order, which only an admitted boot gets. That works under a leader of 0.4.0 too.

**Test.** `an_executor_that_is_told_to_end_as_it_joins_says_so_once_it_is_admitted`.
