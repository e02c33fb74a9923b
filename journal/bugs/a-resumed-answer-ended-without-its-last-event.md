# A resumed answer ended cleanly without its last event

**Found by** an independent review, first in a storm whose mock cut answers at random bytes.

**How it showed.** A body ended one or two bytes before the end of `response.completed`. OpenAI's SDK ended its stream with no error and without that event, which has the final output and the usage.

**Cause.** Some servers leave out their last empty line, so the anchor took such an event for whole, and passed it on as it was. But a client must discard an event that has no empty line. The anchor counted an event that the program never got.

**Fix.** An event that is taken for whole is given its empty line (`take_unfinished_end` in `anchor/src/egress/resuming/mod.rs`). Only the protocol's last event is taken at once, since its data shows its own end.
Any other may have been cut between two of its lines, so the server is asked for it again, and it is taken if it ends in the same way once more. An answer with no ids cannot be asked for again, and passes as its server framed it.

**A wrong turn.** Asking again at first refused a sound answer whose last event had no id, because nothing showed that the second stream was the rest of the first. The unfinished event now shows that itself.

**Test.** `a_client_gets_every_event_or_an_error_wherever_a_proxy_ends_an_answer_and_then_its_rest` ends each dialect at every byte, and its continuation again at every byte, and compares what a client would dispatch.
Three older tests expected the event without its line, which was the bug, and now expect it with one.

**Cost.** A server of plain events that omits its last empty line, and sends no `[DONE]`, gets one more request. If it cannot answer that, the answer ends in an error.

**What is left.** Plain events that a proxy ends cleanly between two events look whole, as they do to any client. An independent review noted that if a proxy does so twice at the same line of an event with several, the half is completed and dispatched.
