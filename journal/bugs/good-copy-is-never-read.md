# Programs were given up while a running store node had every layer

**How it showed.** A store node was away until its copies had been made again, and came back with its disk. The two others then lost theirs. Six sleepers were `diverged`
with "no good copy is left", and their lost objects outlived `rm`.

**Cause.** Readers asked only the nodes that the index names. Deletion went by the listing, which hides lost objects.

**Fix.** Every node is asked before an object counts as lost, and deletion uses a listing that shows lost objects. That was [done earlier](../a-replicated-checkpoint-store.md#what-a-review-found), and the reproduction held.
But "every node" meant those that were registered. Now one that is running and not registered, or out of service, is asked too. And a lost object is looked for again every 30 s, not only when a node comes or goes.

A former holder that is down does not keep an object from counting as lost, or one retired address would do so for ever. The object reappears when that node does.

**Tests.** `a_copy_that_a_node_kept_after_it_was_replaced_saves_an_object_that_loses_both_others` and `an_object_with_no_copy_left_is_not_found_or_listed_until_a_disk_that_has_it_returns` with real nodes.
`a_copy_that_the_index_no_longer_names_is_found_even_if_its_node_is_out_of_service` and `a_copy_that_gives_errors_is_not_taken_for_a_bad_one_and_is_used_once_it_stops` in virtual time.

**Cost.** Calling an object lost takes up to 1 s longer if a retired address does not answer.
