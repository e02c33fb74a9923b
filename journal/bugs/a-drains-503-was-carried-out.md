# A request was carried out after its drain had said 503

**Found by** an independent review.

**How it showed.** A request waited for its program at an anchor whose drain reached its deadline. The user got a 503. The program attached within the next second, and was given the request.

**Cause.** The stream was cut at once, but left the program's list only when its socket ended. Four other places that cut an unannounced stream removed it themselves.

**Fix.** `Stream::cut` does that for all of them, and the session asks one function what it may say. A rotated URL's 404 and a WebSocket handshake's 503 had been given for requests that the program had had, and are now 502s too. See [what an answer may claim](../what-an-answer-may-claim.md).

**Tests.** `a_request_that_has_had_a_drains_503_is_not_given_to_a_program_that_attaches_just_then`, and every user of the simulation.

**Cost.** The lab's and the simulation's checkers now accept a draining anchor's 502 for a handshake, wherever they accepted its 503.
