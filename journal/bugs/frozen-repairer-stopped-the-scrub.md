# A frozen repairer stopped a store node's scrub, under a green status

**How it showed.** With its repairer paused, a store node's copies were deleted. Fifteen periods of the scrub later, nothing had noticed.

**The cause.** The bookie restarted a repairer that had died, and took any other for a working one. `status` goes by its last report, which stands until some node changes.

**The fix.** The task that repairs also writes a byte to the bookie every second. After 15 s without one, the bookie kills the repairer and starts another.

**Test.** `a_repairer_that_is_frozen_is_replaced_and_the_scrub_goes_on`.

**Cost.** A repairer that is starved for 15 s starts again: it counts its copies anew, and its scrub begins with a pause.
