# An answer that left a silent anchor broke if its provider refused to go on

**Found by** reading, in [the design](../resuming-a-models-answer.md#what-is-left).

**How it showed.** An anchor was paused for 12 s. An answer under `resume` moved to another, the provider refused the request for its rest, and the guest got 5 events of 40 and an error. Without `resume` it would have finished.

**Cause.** The host reset the old stream before it knew that the new one would work.

**Fix.** The record `MoveAnswer` opens the new stream, and leaves the old one unread, as a fallback (`runtime/src/host/net/http/resumable.rs`). That is dropped at the first new event, and not at a keepalive.
Where the answer would have broken, it goes back. No stored type changes: the fallback is the other open stream with the effect's key.

Under `last-event-id`, a server that accepts the second request may take events off the first stream, or end it, and nothing there would show that. So such an answer goes back only if its first request was plainly refused.
The anchor says so by ending the stream as `Unreachable`, and otherwise as `Aborted`.

| Rejected | Why |
|---|---|
| Move only once the anchor is declared dead | Every answer at an anchor that has lost power would stall for 35 s. |
| Let whichever stream speaks first win | The old anchor may wake with a keepalive, after the server has moved the answer to the new stream. The rest would never come. |

**Tests.** `an_answer_whose_move_is_refused_goes_on_through_its_first_anchor`, the three after it, and `a_failed_resumption_says_whether_the_server_may_have_accepted_it`.

**Cost.** It needs format level 3. If the provider refuses and the old anchor is dead, the error comes at its verdict, after about 35 s instead of 5.
A program with 128 streams or more keeps no fallback, since twice as many would turn its users away.
