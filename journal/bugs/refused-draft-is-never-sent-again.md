# A draft that a standby refused was never sent again

**How it showed.** By reading, and then in a test. A standby that was short of memory for a moment refused one [draft](../drafts.md). It took the later ones, which are of no use without
that one. The next checkpoint closes such a gap, but while the store is out there is none, so a failover would have replayed the rest of the outage.

**Cause.** A standby says nothing to an owner, which sends each draft once on each connection.

**Fix.** Each chain remembers its gaps, until a checkpoint or a merge closes them. Once the standby has memory to spare for the first, it hangs up. The owner dials again and sends all that it offers,
as after any lost connection. As the first of those drafts arrives, the standby drops the ones after the gap, so that each can be taken in its turn. It hangs up only as a draft of that program arrives,
which for an idle one can take 90 s, and never in a connection's first 30 s.

At first the connection remembered the refusals, and the drafts were dropped as it was closed. An independent review found three faults in that. A connection that broke took the refusals with it, and the gap stayed.
A sound chain was dropped for a gap that a checkpoint had closed long before. And a late draft on an old connection made a new gap in what a new connection had sent.

**What remains.** A standby that [never has memory to spare](failover-replays-a-store-outage.md) keeps the gap.

**Tests.** `a_draft_that_was_refused_is_sent_again_once_there_is_memory_for_it`. `a_standby_hangs_up_never_while_memory_is_short_and_rarely_while_it_comes_and_goes` guards the cost.
The review added `a_refused_draft_is_not_forgotten_with_its_connection`, `no_draft_is_dropped_for_a_gap_that_a_checkpoint_has_closed`, `a_late_draft_on_an_old_connection_makes_no_gap`
and `a_gap_is_its_senders_alone_and_a_merge_closes_it`. The simulation's executors are never short of memory.
On real processes, with the store out and drafts of tens of megabytes, a standby hung up once when its memory came free, and a failover then replayed 0.1 s. But so did one without the fix, probably since a merge had closed the gap.

**Cost.** All of that owner's drafts cross the network again, at most every 30 s. For half a second its programs have no standby in sync, so many make a checkpoint early.
The drafts that are dropped were of no use, unless a checkpoint was about to close the gap. No format changed.
