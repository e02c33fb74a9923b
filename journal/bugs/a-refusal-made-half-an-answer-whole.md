# A refusal made half an answer whole

**Found by** independent reviews of the design, of the promises, and of the code against the standards.

**How it showed.** Under `resume = "last-event-id"`, a body that ends only with its connection stopped after two of four events. The request for the rest got a 404, a 401, a 307 or eight 500s, and the program read a clean end.
By reading, so it did if a model's `[DONE]` came before its last event, or a server of MCP ended a call's first body before the response.

**Cause.** The anchor took a server that had stayed up, and did not go on, for one that stood by its close. A handler that has died, an expired token and a redirect all look like that.

**Fix.** [An answer is whole only if its protocol says so](../when-an-answer-is-whole.md).

**Tests.** `an_answer_is_whole_only_if_its_protocol_says_so_however_it_ends_and_whatever_follows`, `a_models_answer_is_not_whole_without_its_last_event_whatever_follows`,
`a_rest_without_ids_cannot_end_an_answer_unless_it_is_done`, and `a_cut_answer_breaks_if_its_server_restarts_while_its_anchor_is_paused`, which was expected to fail until now.
Six tests that only described the guesses were deleted, and two of a handover at level 2.

**Cost.** A whole answer ends in an error if its server has no way to say that it is whole.
