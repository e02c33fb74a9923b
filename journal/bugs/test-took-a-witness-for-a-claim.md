# A test of the store's claim failed on a busy machine

**How it showed.** `a_second_cluster_is_refused_the_checkpoint_store_of_the_first` gave up waiting for "a new claim", in two full runs of three on a busy machine.

**Cause.** The test was wrong. It waited until the store's `cluster/` held the cluster's id and nothing else. Since [a later fix](unmounted-store-made-sleepers-diverged.md), a new leader
puts a witness there too, so the test passed only if it looked before that.

**Fix.** It leaves witnesses out, as the store does when it lists its owners. It still requires exactly one claim, the cluster's own.

**Cost.** None.
