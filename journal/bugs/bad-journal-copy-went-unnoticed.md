# A bad copy of a journal entry went unnoticed until it was needed

**How it showed.** By reasoning. Most entries are deleted within minutes, but those of a failed program, or of any during an outage of the checkpoint store,
stay. Their copies could go bad one by one under a green `status`.

**The cause.** Repair checked a copy only if its bookie had restarted.

**The fix.** Each round of repair first reads some finished ledgers from all their bookies: two minutes after it first sees them, and then every hour. A copy that is missing, damaged or gives
a disk error is put in doubt in the ledger's metadata. `status` counts those, and repair replaces them. A ledger with entries is finished within five minutes.

**Test.** `copies_that_go_bad_on_running_bookies_are_replaced_though_nobody_reads_them`, on simulated bookies.

**Cost.** The leading controller reads up to 1 MiB/s of each of the three copies, on average. A round of repair starts later by a second, and the time for one ledger.

**What it does not cover.** The schedule is in the leader's memory, so a new leader starts over. A bookie may answer from its cache, and hide a bad block for as long as it does.
