# Resumed calls to the Python server of MCP hung, broke or ended early

**Found by** independent reviews of [the last fix](whole-answers-ended-in-an-error.md), with the official SDK as the server. Our mocks primed first and ended after the response. That server does neither.

| How it showed | Cause | Fix |
|---|---|---|
| The result came, and the body never ended. | The server holds a resumed stream open. | The anchor ends the answer after the response. |
| After a move off a paused anchor, 4 steps of 12 ended cleanly, with no result. | A server that still has the first stream replays what it has, and ends that body. | Before the response, the end of a resumed stream is a cut. |
| A quarter of calls broke after one cut. Where bodies end with the connection, half an answer ended cleanly. | The server primes after its replay. The first `GET` began with a priming event, and the second with one that had come since. That passed for a new answer each time. | A real event takes the place of a blank one, and a third `GET` must bring it again. |

The error in the last row was a regression from 0.4.0.

**Rejected on paper.** Ending a first stream at its response too would give up a connection that can be used again. Taking the real event without a third `GET` would splice on a new answer.

**Tests.** `a_resumed_call_of_mcp_ends_with_its_response_wherever_its_stream_ends`, `an_event_may_come_in_place_of_the_fresh_empty_one_that_the_request_before_had`.

**Cost, and what is left.** One more `GET` in that race. A resumed call that its server ends with no response now ends in an error.
The first two fixes miss a response of over 4 MiB. That answer ends when the server ends it.

## The same review, with mocks

| How it showed | Cause | Fix |
|---|---|---|
| Half an answer of a long-polling server ended cleanly. | Such a server closes after what it has, so a replay always ends at the same event. | The replay is no longer asked for. Nothing tells that server from one that is done. |
| The same with a dead server behind a proxy that does CORS. | The proxy granted `OPTIONS` itself. | Only a refusal shows life, as for the `GET`. |
| The same if the server put the rest off with a fresh id and `retry:`. | After a close, that counted as a refusal. | It is polled for 30 s, and then the answer ends in an error. |
| An answer broke if each stream began with a blank `event: connected`. | Only two names could prime. | Any blank event can. |
| A real blank event was dropped if the server had primed before. | Its id was not compared. | An id that repeats is real. |
| A whole call of MCP broke if an event followed its response. | Each event overwrote the note that the response had come. | It stays. |
| A cut call of MCP ended cleanly after its anchor was replaced. | The successor did not know that it was one. | That is handed over, if both know format level 3. |

The first two rows, the fourth and the sixth came from the last fix. The first three bring back an error after the last event of some whole answers, which is better than half an answer that passes for whole.
The tests are `a_server_that_closes_after_what_it_has_so_far_does_not_end_the_answer`, the two after it, and new cases in their neighbours.
