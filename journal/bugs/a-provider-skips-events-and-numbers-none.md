# A provider that skips events and numbers none is not caught

**Found by** reading, in [the design](../resuming-a-models-answer.md).

**How it shows.** An answer is `a m z`, and is cut after `a`. Asked for what follows `a`, the server sends `z`. The program reads `a z`, and a clean end.

**Why no fix is possible.** Take a second server, which is correct, and whose answer is `a z`. If no byte of `m` has arrived, and the first server never sends it again, both give the same reply to every request.
An anchor sees only replies, so it treats both alike. To catch the first it must refuse the second, and with it every server whose ids are opaque, as Gemini's and most of MCP's are.
That is what leaving `resume` out of the rule does.

**What would catch some.** These were reasoned through, not built. Each breaks correct servers or proves nothing.

| Check | Why not |
|---|---|
| Want the next number, where ids end in one | An id may be a time, or count through all of a server's streams. |
| Ask from the answer's first event, and want the cursor in the replay | That catches a server that only sends live events. But one that keeps a window fails it too, and after a single event there is nothing to ask. |
| Ask from the event before the cursor | The same for a server that drops what a request has confirmed. The cursor would need two ids, which 0.4.0's anchors cannot read. |
| Want the id of an event that the cut has torn | It needs that cursor too, and shows nothing where the cut falls between events, or the anchor dies. |
| Compare the bytes with the first `Content-Length` | An answer that is still being written has none, and greetings and comments differ between streams. |

A server that goes on somewhere else each time [is caught](resumed-answer-was-spliced-cut-or-reset.md), since it is asked twice.

**Test.** `an_answer_breaks_if_its_server_skips_an_event_and_numbers_none` is expected to fail.
