# A refused effect went out under a new key

**Found by** an independent review of [forks](../review-of-lifecycle.md), after which the manual stated it as a limit.

**How it showed.** `release --refuse KEY` gave a payment its 403. The program's own loop tried again, and the payment was sent. So it was if the loop was between two tries.

**Cause.** A refusal named a key, and each request gets a new one.

**Fix.** From format level 3 on, the release also journals a hash of the effect's server, method, target, own idempotency key and body (`RefuseContent`). The host answers any later request
that has it with the 403. It also remembers what the guest has given up while held, outside the stored state, so that a key can still be resolved between two tries.

**What would not do.** These were reasoned through, not built. A refusal that expires lets a patient loop through. One that covers `GET` would stop a poller for good, so `GET` and `HEAD` are refused once.
So are the effects that are refused only because the named one had gone.

**Test.** `a_refused_request_stays_refused_after_the_release_from_level_3_on`.

**Cost, and what is left.** The program cannot make that same request on purpose until it is upgraded. A repeat with another body, as with a timestamp in it, is a new request to any host.
