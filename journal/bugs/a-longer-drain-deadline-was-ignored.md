# A drain's longer deadline was ignored

**Found by** an independent review.

**How it showed.** An operator ran `drain` on an anchor, interrupted it, and ran it again with `--deadline 600`. Answers were cut at the first deadline, and the second command reported success.

**Cause.** The leader kept the sooner of two deadlines, so that a repeat of one call could not put it off. It did not tell a repeat from a new call.

**Fix.** The first try of a call that names a deadline replaces the one that stands. A repeat does not, and nor does a request without `Driftwood-Call`, which may be one: a client that polls by repeating its request would otherwise put the deadline off for ever.

**Test.** `only_a_new_call_puts_a_drains_deadline_off`.
