# Both copies of an object stayed in one rack, under a green status

**How it showed.** The store nodes of all racks but one were paused for 10 s, while six programs went to sleep. A minute later, on green, that one rack was lost, and with it all six.

**Cause.** A writer that cannot reach a second rack uses one rack twice, and nothing recorded that or undid it.

**Fix.** The transaction that publishes such an object marks it. `status` counts the marks, and a repairer moves one copy as soon as another rack takes writes. That much was
[done earlier](../a-replicated-checkpoint-store.md#what-a-review-found), and the reproduction held. Two gaps were left. The writer judged by a list of nodes up to 5 s old, so it could miss a new rack, and now reads the list again.
And the moved copy was recorded without being read back.

**Tests.** `copies_that_had_to_share_a_rack_are_reported_and_then_moved_apart` with real nodes. In `crates/bookkeeper/src/named/seeded`, the two tests that name a rack.

**Cost.** One more read of the metadata for each write whose copies share a rack, which in a cluster of one rack is every write. Not measured.
