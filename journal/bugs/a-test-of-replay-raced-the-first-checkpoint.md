# A test of `replay` raced the first checkpoint

**How it showed.** `a_trap_in_the_cluster_happens_again_in_a_replay` failed once on a busy machine: the replay trapped as it should, and printed nothing.

**Cause.** Its guest prints, counts to 200 million, and traps. A replay begins at the latest checkpoint, and the first is stored once a program has computed for long enough. With a count of 800 million, the build from before the recent changes to drafts and this one both stored a checkpoint and printed nothing. With 200 million, neither did.

**Fix.** The test was wrong to rest on the machine's speed. It now expects the words if there is no checkpoint, and nothing if there is one.

**A second reading** found that weaker than the old test: on a slow machine, nothing checked that a replay prints at all. The test now also runs the guest without its loop, and always expects the words from that.
