# `[lifetime]` deleted a program that had alarms

**Found by** an independent review.

**How it showed.** 64 handlers of alarms had not answered, since each waited for an approval, and the program had one more alarm. After its idle time it was removed, with its workspace. With 63 handlers it stayed.

**Cause.** `Host::next_alarm` said nothing while the guest had no room for another alarm's request, and the sleeper took that for having no alarm. The open requests themselves did not count as streams, since they have no peer.

**Fix.** A sleeper counts as having a stream while an alarm's request is unanswered, or while it has alarms with no date to fire at (`Host::is_busy_with_alarms`). It is then neither removed nor put away.
That also keeps a program with a single unanswered alarm, which used to be removed in the middle of its turn. A flag in the long sleeper's record was the other way, but it needed a new format and missed that case.

**Test.** `a_crowd_of_handlers_that_wait_only_slows_later_alarms_and_keeps_the_program_in_use`, and the one for [waiting handlers](waiting-handlers-stopped-all-alarms.md).

**Cost.** Such a program stays on its executor's disk, as one with a user's connection does.
