# The leader read the store's whole index twice in three seconds

**How we knew.** In a profile of [an event's cost](../cost-of-an-event-with-holders.md), metadata nodes and controllers took 30 µs an event, though they are on no
event's path. A cluster with no programs then took 215 ms of CPU a second, where it [had taken 95](../idle-for-less.md) on another machine. Counting each connection's
packets with `ss` showed 68 a second from controllers to ZooKeeper.

**Wrong guesses.** The bookies' collectors, followers that poll the lease, and each controller's check of the store's claim, which store nodes do not have.

**The cause.** Store nodes index a name in one of 4,096 buckets, by what comes before its second slash. So `programs/7/` is listed with one request, and `cluster/` by reading
every bucket. [Custody](../custody-of-the-store.md) kept its generations in `cluster/`, and listed that twice for each. The answers hold every name in the store, so this grew with the number of programs.

| Option | |
|---|---|
| Raise generations less often | It would still read everything, and an old copy of the metadata would pass for longer. |
| A second index, of names with one slash | A change to every transaction of the store, and to its format. |
| **Move them to `cluster/generations/`** | No release has written a generation, so nothing has to be converted. |

**By itself,** under one stream, in one run each on a busy machine:

| For each second | Before | After |
|---|---|---|
| Metadata nodes: wake-ups; ms of CPU | 1,520; 106 | 530; 63 |
| Controllers | 1,080; 50 | 460; 37 |

Both clusters were under a minute old, so Java was still compiling. No test counts these requests: another routine listing of a top directory would bring the cost back unnoticed.
