# 64 waiting handlers stopped all of a program's alarms

**Found by** an independent review.

**How it showed.** A cron's handler waited for an approval before it answered. After 64 firings no alarm of the program fired, not even the deadline that would have ended the waits. `status` was green and the logs said nothing.

**Cause.** The limit of 64 requests was meant to spread a crowd of alarms that are due at one instant, but it counted every open request for ever, whichever alarm had made it.

**Fix.** None yet.
