# A repeated call undid a rewind

**Found by** an independent review.

**How it showed.** With the same `Driftwood-Call`, and a rewind between the two tries: `stop` ended the rescued program, `release` lifted its pause, and `upgrade` gave it the bad code again. With only `request` in the body, rewind `a`, rewind `b` and `a` again discarded a third, sound turn.

**Cause.** The rule for repeats assumed that nothing undoes a stop, a release or an upgrade, which was true before there were rewinds. And a program remembered only its last rewind's request.

**Fix.** None yet.
