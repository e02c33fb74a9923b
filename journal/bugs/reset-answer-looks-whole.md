# An answer that a reset had cut looked whole

**How it showed.** A server began an answer that had no length, and was killed while a 10 MB request was still being sent. The guest read half an answer, and then a clean end.

**The cause.** The kernel reports a reset once. The upload's write got that report, so the read found an ordinary end, and the anchor added the last chunk.

**The fix.** After a failed write, the end of the connection breaks the answer, as it already did on raw connections.

**Tests.** `an_answer_is_never_whole_if_a_reset_has_cut_it_or_the_request_that_it_accepted`.

**The cost.** A server that ends such an answer by closing, without having read the request, resets the connection too. The guest now gets an error after the body, which may have been whole.
