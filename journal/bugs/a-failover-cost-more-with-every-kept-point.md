# A failover cost more with every kept point

**Found by** an independent review, by reading. Its rig then saw 800 small victims take four to five times the leader's CPU.

**How it showed.** It had not at full size, since a fleet that has run for minutes has one point in each history. In the state machine, 2,700 victims with 64 points each took **135 s of the leader's one thread,** and 36 MB in 46 commits, before the last had an owner.
A follower claims the lease after half a second of silence, and would have inherited the same work.

**Cause.** A program's record held its whole list of points, and a failover's record held whole records. To fill one, the leader cloned and encoded up to 2,048 programs, halved them until they fit, and began again for the next.
Every checkpoint also wrote the list twice, and every change to a program walked it, to keep the index of old spans.

**Fix.** A failover's record has no archives, and each program is encoded once, into a stream that stops when the commit is full. The list itself is [in pages](../points-in-pages.md), which has the numbers and the options.

**Tests.** `a_failover_writes_no_more_for_old_programs_than_for_young_ones` and `a_checkpoint_writes_a_few_kilobytes_at_any_age` count bytes and commits. Both failed before. `cluster/tests/pages.rs` has the changes of leader, the damage and the records of level 4.

**Cost.** A new directory in the metadata store, `points`, with about five keys for a full history. A victim whose archive has changed since it was last saved is written under its own key.
