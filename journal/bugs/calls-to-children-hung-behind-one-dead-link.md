# Calls to children hung while one anchor had lost the leader

**Found by** an independent review of the leaders.

**How it showed.** The link from one anchor to the leader was dead. Starts of children, first calls to them and requests for tickets through that anchor waited until it healed.

**Cause.** Inquiries and lookups were relayed through executors, and these two questions were not.

**Fix.** They are relayed too, as an `Errand`, while the anchor has no leader. The leader already orders requests about children by their keys, so a late copy changes nothing.

**Two traps.** An anchor is never told the format level, and an unknown message breaks a link to 0.4.0. So it sends errands only on a link that has brought `Credentials`, which begin at level 3.
And an anchor that is replaced in place keeps its boot and counts its questions afresh, so an answer repeats its whole question, and not just the number.

**Tests.** `it_asks_only_at_level_3_and_takes_no_answer_to_another_question_of_that_number` and `a_living_anchor_may_ask_through_an_executor`.

**Cost.** Four new variants of messages. The fix waits for `raise-format`.
