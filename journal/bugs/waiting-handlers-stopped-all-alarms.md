# 64 waiting handlers stopped all of a program's alarms

**Found by** an independent review.

**How it showed.** A cron's handler waited for an approval before it answered. After 64 firings no alarm of the program fired, not even the deadline that would have ended the waits. `status` was green and the logs said nothing.

**Cause.** The limit of 64 requests was meant to spread a crowd of alarms that are due at one instant, but it counted every open request for ever, whichever alarm had made it.

**Fix.** Three rules replace the one, all in `Host::next_alarm`. While 64 *different* alarms have open requests, others fire one a second. One alarm may have 64 open requests, and all together 192, which leaves Python 64 of its threads.
A firing that reaches either bound writes a line to the program's log. A new record says which alarm a request is for, and another carries the line, so that only the live recorder knows the numbers.

**What else was weighed.** Counting only requests that the guest has not read, or only recent ones, lets a crowd of 1,000 alarms with slow model calls open more effects than a program may have.
Hanging up on the oldest request frees nothing, since its handler keeps the descriptor, and it would cancel a Go handler's context.

**Test.** `a_schedule_whose_handlers_wait_stops_at_its_limit_and_says_so_and_other_alarms_fire`. The older test of a crowd expected no timer while 64 were open, which was the bug, and now expects one in the future.

**Cost.** A record of ten bytes for each firing. Requests that were open under 0.5.0 count as different alarms. `status` does not name a program at the bound.
