# A test failed while copying a metadata node's disk

**How it showed.** `two_rebooted_nodes_rejoin_a_lagging_survivor` failed once, in its setup: `cp` could not find `currentEpoch.tmp`.

**Cause.** The test was wrong. It copied the disk of a running node, which renamed that file after `cp` had listed it.

**Fix.** The node is stopped for the copy, as in the journal nodes' tests. What the tests assert is unchanged.

**Test.** Those that call `leave_one_copy`. None forces the race.

**Cost.** None.
