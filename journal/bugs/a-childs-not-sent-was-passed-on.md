# A child's `not-sent` was passed on to its parent

**Found by** an independent review.

**How it showed.** A child did its work, called a server that was down, and gave that answer as its own. Its parent read `Driftwood-Outcome: not-sent`, which invites a repeat.

**Cause.** The anchor passed a peer's header on as it came, so a word about one effect was taken for one about another.

**Fix.** It removes that word from the answers of servers, children and programs. `unknown` stays, since it is true of the outer request too.

**Tests.** `a_word_that_nothing_was_sent_is_not_passed_on_by_a_server_or_a_program`.

**Cost.** None.
