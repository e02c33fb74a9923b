# `[lifetime]` deleted a program that had alarms

**Found by** an independent review.

**How it showed.** 64 handlers of alarms had not answered, since each waited for an approval, and the program had one more alarm. After its idle time it was removed, with its workspace. With 63 handlers it stayed.

**Cause.** `Host::next_alarm` said nothing while the guest had no room for another alarm's request, and the sleeper took that for having no alarm. The open requests themselves did not count as streams, since they have no peer.

**Fix.** None yet.
