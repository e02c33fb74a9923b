# A forwarded count of retries got a 424

**Found by** an independent review, by reading.

**How it showed.** A program that passes its users' requests on to a model would pass on `x-stainless-retry-count: 1` when a user's SDK repeated one. Its host takes that for a repeat of a call that it has forgotten, and says that the call is in doubt.

**Cause.** Anchors removed `Driftwood-Call` from what a program receives, for this very reason, but not the SDKs' own count.

**Fix.** They remove both, from users' requests and from parents' calls.

**Tests.** `a_program_is_not_shown_the_count_of_its_callers_tries`.

**Cost.** A program cannot read that header.
