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
The first two fixes missed a response of over 4 MiB, and a stream whose anchor is replaced in the middle of it. [A later one](what-was-known-of-an-answer-was-forgotten.md) has those.
