# One write of the lease in 2³² was not fenced

**Found by** an independent comparison of the code with ZooKeeper's source.

**How it showed.** Two writers who both expect a count of -1 both succeed on real metadata nodes. The lease gets there after 500 days at 100 commits a second.

**The cause.** ZooKeeper 3.9 lets a znode's count wrap to -1, and takes an expected -1 for "any".

**The fix.** A write that finds a count of -2, or the -1 that 0.4.0 may have left, deletes the key and creates it with a new generation, in the same transaction. The generation fences the other writer.

**Not chosen.** Writing twice to skip the count: a stale writer's -1 would still match, since the generation would be the same.

**Tests.** `of_two_writers_who_have_read_a_count_of_minus_one_only_the_first_succeeds`.

**Cost.** None. The layout is the same.
