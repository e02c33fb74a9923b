# A draft that a standby refused was never sent again

**How it showed.** By reading, and then in a test. A standby that was short of memory for a moment refused one [draft](drafts.md). It took the later ones, which are of no use without
that one. The next checkpoint closes such a gap, but while the store is out there is none, so a failover would have replayed the rest of the outage.

**Cause.** A standby says nothing to an owner, which sends each draft once on each connection.

**Fix.** The standby remembers what it has refused on a connection. Once it has memory to spare for any of that, it drops the drafts that came after each gap, and hangs up. The owner dials again and
sends all that it offers, as after any lost connection. The standby does so only as a draft arrives, which for an idle program can take 90 s, and never in a connection's first 30 s.

**What remains.** A standby that [never has memory to spare](bug-failover-replays-a-store-outage.md) keeps the gap.

**Tests.** `a_draft_that_was_refused_is_sent_again_once_there_is_memory_for_it`. `a_standby_hangs_up_never_while_memory_is_short_and_rarely_while_it_comes_and_goes` guards the cost.
The simulation's executors are never short of memory, and no real processes were tried.

**Cost.** All of that owner's drafts cross the network again, at most every 30 s, even if a checkpoint has closed the gap meanwhile. For half a second its programs have no standby in sync, so many make a checkpoint early.
If the owner dies before it has sent them again, or has let go of them for want of memory, what the dropped drafts held is replayed. No format changed.
