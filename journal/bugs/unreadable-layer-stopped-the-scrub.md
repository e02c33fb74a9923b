# One unreadable layer stopped the scrub of every program

**How it showed.** An independent review had every read of one layer fail as unavailable, as a bad sector does. Another program's corrupt layer was then never found.

**Cause.** The scrub goes on only once its last subject has been read, so that it does not pile audits up during an outage.

**Fix.** It waits for a minute at most. That subject's audit goes on.

**Test.** `the_scrub_goes_on_past_a_layer_that_nobody_can_read`.

**Cost.** While the store is out, one more audit a minute is left waiting for it, and another for every 16 executors.
