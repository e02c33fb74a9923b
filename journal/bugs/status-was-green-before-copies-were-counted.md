# `status` was green before long sleepers' copies were counted

**Found by** [an independent review](../review-of-the-one-deleter.md).

**How it showed.** With the controller killed and every cache emptied, `status` had no problem for 20 s while the store had a long sleeper's only copy. Under one leader it had none for up to 2 s after the last holder was wiped.
By reading, a holder that dropped its copy for lack of room was counted for another 45 s.

**Cause.** Only the walk over long sleepers could find such a problem, and to know nothing counted as well. The walk did not begin until executors had had 20 s to name their files.

**Fix.** To know nothing is now a problem. An election, the loss or drain of an executor whose copies were counted, a copy that its holder says is gone, and a download that is called off each make the leader owe a whole walk, and `status` says so until that has ended.
The walk begins at once. For the first 20 s it waits at each sleeper that nobody has named, so it ends as soon as the reports are in, and still starts no needless download. A holder that drops a copy says so at once.

**Not chosen.** To wait until every executor had reported would need its list in pages, and would take an executor that has yet to join for one with no files. An index of sleepers by holder would find the loss at once, but needs some tens of bytes for each copy of a million sleepers.

**Test.** `status_is_not_green_for_a_moment_while_a_long_sleeper_has_lost_its_last_holder`.
An older test had the bug in it. It expected a green status a second after executors with no spare room had been told to discard a sleeper's files. They now have room.

**Cost.** A cluster with long sleepers is not green for as long as a walk takes after each of those events. By calculation, that is 50 s for a million programs, or up to twice that if a walk was under way.
