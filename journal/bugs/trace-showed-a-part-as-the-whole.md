# `trace` showed a part of an answer as the whole

**Found by** [an independent review](../review-of-history.md).

**How it showed.** A `GET` of an event stream had status 200, an empty answer and no `incomplete`. A gzip answer of two members showed 10 of its 118,000 bytes. A WebSocket's message that could not be inflated left no mark on its turn.

**Cause.** Only the transcript's limit on bytes set the mark. A subscription keeps no turn open, so its turn ends before its events come. And the inflater stops at the end of the first member.

**Fix.** A turn is `incomplete` if a subscription of its own has not ended, or if a message stays compressed. Gzip is undone only if the member takes all of the body. Any other body is shown as it came, which is whole.

**Test.** `a_part_of_an_answer_is_never_shown_as_the_whole`. The review's case was not run again on real processes.
