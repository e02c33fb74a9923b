# A standby made a wrong copy of a new base layer

**How it showed.** In seed 30034131 of the simulation, with no damage anywhere, a move to the standby had its replay revoked: "the chain does not begin with a base layer".
The standby's file had sound checksums, so it would also have been used to repair the store.

**Cause.** A standby makes the newest layer of its drafts, and keeps the result if the drafts build on the layer that is named before it, and the size is right. But the
leader names [older layers](standby-deletes-layers-of-a-commit-in-flight.md) first. So a base that replaced a whole chain came just after that chain's top, on which the drafts did build.
And if the guest has rewritten all its pages since, the base has the very size of the drafts alone.

**Fix.** Such a base is named twice. No draft builds on it, so the standby downloads it.

**Test.** `a_standby_is_never_told_that_a_new_base_follows_the_chain_that_it_replaces` and `a_standby_makes_a_layer_of_its_drafts_only_if_it_has_them_all`.

**Cost.** None measured: such a base was nearly always downloaded anyway. No format changed.
