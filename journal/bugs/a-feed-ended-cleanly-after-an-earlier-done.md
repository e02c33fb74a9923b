# A feed that was cut ended cleanly, because it had said `[DONE]` earlier

**Found by** an independent review of the clients and connectors.

**How it showed.** Under `resume = "last-event-id"`, a feed with no ids said `[DONE]` after each answer. Its server died in the second answer, and the program read "Do not", "delete" and a clean end. Without `resume` it got an error.

**Cause.** Only an event with an id took an answer out of the stage `Done`.

**Fix.** Any later event does, and so does half of one (`Stage::after`). A row of the stages' test had `[DONE]` and a tear as whole, and now has the opposite.

**Test.** `a_feed_that_goes_on_after_its_last_word_is_not_whole_when_it_is_cut`.

**Cost.** None. **What is left:** a feed that is cut right after a `[DONE]` looks whole, since that is all that its protocol says.
