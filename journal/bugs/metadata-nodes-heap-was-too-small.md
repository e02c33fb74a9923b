# The metadata nodes' default heap did not hold a million programs

**Found by** an independent comparison of the code with ZooKeeper.

**How it showed.** With 480 MiB and 600,000 znodes, a server exited for want of memory. By arithmetic the default of 1 GiB ends below a million sleepers, on all three nodes at once.

**The cause.** The limit was a constant, whatever the machine had.

**The fix.** It is half of the machine's or the cgroup's memory, from 1 to 16 GiB. Java takes only what the tree needs. A node that starts on a snapshot of over 64 MiB also gets the tuning for large trees.

**Not chosen.** That tuning for everybody: it takes five times as long to give up on a new leader that stalls.

**Tests.** `the_limit_follows_the_machine_and_the_tuning_follows_the_tree_unless_a_size_is_given`. A million programs were not run again.

**Cost.** None for a small tree.

**What is left.** A node whose tree has grown since its start, or that starts empty, keeps the tuning for small ones. `--heap-mib` still sets both.
