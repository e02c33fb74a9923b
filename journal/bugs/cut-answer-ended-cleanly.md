# Half an answer ended cleanly, though its rule said `resume`

**Found by** an independent review of the clients, and one of the code against providers' documents.

**How it showed.** A provider whose bodies end with their connection died in the fourth of six events. The program got three and a half, and a proper last chunk.
So did one whose Gemini answer stopped after an event without an id, or after an empty `error`.

**Cause.** An end was clean unless the answer could be taken up at that very point. So "cannot resume" had become "is whole".

**Fix.** `Events::handle_end` asks for proof. For OpenAI and Gemini that is the last event, with or without an id. An `error` is one only if it has a code or a message.
Plain events have no last one. There half an event is a cut, and a body that merely closes is followed by one more request. Its cursor says `Finished`, which 0.4.0's anchors read too.

**What would not do.**
- An error for every body that merely closes fails whole answers that work without `resume`. So a server that is up at once, and refuses, starts again or sends nothing for 5 s, has confirmed its close.
- An error for every unfinished event fails servers that leave out the last empty line. That is believed in a framed body, once asking again cannot help.
- Cancelling an answer that has broken for good was proposed. But a program may fetch the stored response after the error, as it could without `resume`.

**Tests.** `an_answer_that_ends_with_its_connection_is_whole_only_if_its_server_has_no_more`, `an_interaction_is_whole_only_after_the_event_that_says_so`.

**Cost, and what is left.** One more `GET` for such a body, and up to 5 s before its end. With plain events, three cuts between events still pass, as they do without `resume`:
a proxy writes the last chunk itself, the last event has no id, or another server behind the same address refuses at once.
