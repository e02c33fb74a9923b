# A layer that the store can never read is not written again

**Still open.**

**How it shows.** An independent review had every read of one file of a `file://` store fail, as on a bad sector. An executor with a good copy audited it ten times, and left it as it was.
Only executors then have that layer, until a checkpoint replaces it. `status` does not count it as damaged, and no former holder may drop its copy.

**Cause.** The error is `Unavailable`, as in an outage, and an audit writes only what is missing, corrupt, or given up by store nodes.

**Why it is not fixed.** To write after every failed read would add uploads to a store that is overloaded, and replace objects under a key that has yet to arrive.
A fix has to tell an error of one object from one of the store, for each backend. Deleting the file has it written again.

**Test.** `expected_failure_a_layer_that_the_store_can_never_read_is_written_again`.
