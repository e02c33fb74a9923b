# Resumption differed from what providers do

**Found by** an independent review of the code against providers' documents and other projects' parsers. Our own mock had numbered every keepalive 1,000,000.

| How it showed | Cause | Fix |
|---|---|---|
| An answer of OpenAI that was cut just after a keepalive ended in an error. | Keepalives take numbers, so the next event looked like a gap. | The cursor counts the keepalives that had the next numbers, and that gap is allowed. |
| After `retry: 2000`, only the first resumption waited. | Each stream began with no memory of it. | It is in the cursor. |
| An answer of Gemini could not be taken up after an event without an id, and most have none. | Nothing said whether such events would come again. | The cursor has their count and a checksum. They must come again as they were, and are dropped. With no id yet, the answer is asked for from its start. |
| OpenAI's `include` was missing from the request for the rest. | A program keeps only its request's head. | The names follow the answer's id in its label. |
| The manual promised that a call of MCP 2026-07-28 is taken up. | That revision has no resumption, and a closed stream cancels its call. | The manual says so. The call ends in an error, as it did. |

**What would not do.** These were reasoned through, not built.

- To ask for what follows a keepalive's own number, as the review proposed. OpenAI documents none of this. If a keepalive only borrows the next number, that loses an event in silence. Asking from the last real event is right either way.
- To drop Gemini's events by count alone. A provider that does not send them again would lose as many new ones.
- To spell out `include`. Its eight values do not fit in a label's 255 bytes, so known ones are a digit each.
- To cancel an answer that has broken for good. A program may still fetch the stored one.

**Tests.** `a_response_goes_on_after_keepalives_whether_or_not_its_provider_stores_them`, `the_time_to_wait_that_a_server_names_holds_for_every_later_break`,
`an_interaction_goes_on_after_events_without_ids_if_they_come_again_as_they_were`, `a_request_for_the_rest_includes_what_the_first_did`.

**Cost, and what is left.** Up to 20 more bytes in the label of such an event. If OpenAI does not store keepalives, one that is sent during the break leaves a gap, which is an error. `retry:` is not waited for when an anchor dies, since the server has not ended that stream.
