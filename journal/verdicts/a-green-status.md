# Verdicts on what `status` says

| Failure | Verdict | Why |
|---|---|---|
| It says that a failed program may not run, when only its fallback is lost | Fixed by an earlier change | The audit gives up a failed program's lost fallback once it has read the latest checkpoint and every holder has looked. A sentence of its own for this case was written and withdrawn, since a test could not make it show. |
| A standby that never fills is only `info` | Fixed | After ten minutes under one leader it is a warning of kind `executor`. Test: `a_standby_that_never_fills_becomes_a_warning_even_if_others_are_tried`. |
| Journal nodes that were only ever put in one or two racks are green | Not a bug | Green promises every copy, spread as well as the racks allow, and [a rack that is lost or unused does show](../bugs/two-journal-copies-in-one-rack.md). A cluster in one rack could otherwise never be green, and so never be rolled. |
| A bad copy on a store node or a journal node is green until the scrub reads it | No fix is possible | Only a read finds silent damage, and no call of `status` can read every copy. The pace of the scrub bounds the delay. |
| A new leader starts the journal's scrub over | Fixed where it did harm | Starting over makes every ledger due in two minutes, which is sooner. But each leader read them in the same order, so leaders that did not last a pass never reached the last. The start now depends on the set of ledgers, which changes while programs run. Saving a cursor would cost a write for each round. Test: `leaders_that_each_read_only_one_ledger_get_round_to_all_that_stay`. |
| A bookie's cache hides a bad block from the scrub | Not a bug | While a cache has the block, the node serves a good copy, to a failover as to the scrub. So the copy goes bad when the block leaves the cache, and the next pass finds that as soon as it would damage done then. If a restart has emptied the cache, every copy on that node is in doubt until it has been checked. |
| Anchors that are cut off from a follower are green | Not a bug | It stops no user. Both anchors were cut off from the only follower, and the leader was killed. Nobody waited over 0.1 s. A new user got in, and after an executor had restarted so did the user of a new program there, since anchors ask through executors. `status` named both anchors once the follower led. |
