# Four gaps in resumed answers

[An independent review](../review-of-whole-answers.md) found these with mocks on a real cluster. Their tests are in `crates/anchor/tests/anchor/resumed_{answers,calls}.rs`.

**A byte order mark hid an event.** A server that begins every body with one did so with the rest too. The anchor read past it and passed it on, so it reached the program in the middle of a body, where a parser takes it for part
of a field's name. If that field was `data`, the event was lost and the answer ended cleanly. b7b7bdf6 did the same. The mark is now left out at the start of a resumed stream, and only there, because elsewhere it may be content.
Test: `the_byte_order_mark_with_which_a_rest_begins_is_left_out`.

**A call of MCP went on with another stream, for ever.** A server that ignores `Last-Event-ID` answers the `GET` with its session's own stream. The program got that stream's notifications as the call's, and never an end.
b7b7bdf6 asked twice and gave an error. That check had been dropped because a `GET` cannot begin a call, but it can begin something else. It is back, unless the first event is the response, which that stream never carries.
So a tool that sends nothing but its result is still asked once. Test: `a_call_breaks_if_its_server_opens_the_sessions_own_stream_in_place_of_its_rest`.

**A last event of over 4 MiB was missed if its `type` came last.** Such an event is judged by its start. On b7b7bdf6 a `[DONE]` after it saved the answer, but that now counts as a cut. The `event:` line now stands in for a type
that has not come yet. A server that sends no such line still gets the error. Test: `a_last_event_that_is_too_long_to_hold_may_give_its_type_last`.

**A 204 ended nothing after a handover.** The protocol was read from the copy of the request that a process keeps for asking again. A successor has no such copy, and fell back to a model's protocol, in which a 204 is a refusal.
b7b7bdf6 gave an error too. The protocol now comes from the stage, which is handed over. Test: `a_204_ends_an_answer_though_its_anchor_was_replaced_while_it_asked`.
