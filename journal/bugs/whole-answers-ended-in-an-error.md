# Whole answers ended in an error under `resume`, and empty events were dropped

**Found by** independent reviews of [the last fix](resumed-answer-was-spliced-cut-or-reset.md), and by reading. All but the last row were regressions from 0.4.0.

| How it showed | What looked the same | What tells them apart |
|---|---|---|
| A whole answer broke if its server hung up on the `GET` after its close. | A dead server behind a TCP proxy. | A living one answers `HEAD`, if only with a 501. The hang-up then counts as a 500 does. |
| The same if it held that `GET` open. | A cut, and a slow next event. | Nothing: see below. |
| A tool's result was lost after eight streams with only a fresh id. | A server that has forgotten the answer. | Nothing but time. Such streams use up no attempt: 60 may come, or half an hour's if they have `retry:`. |
| A real event with no data was dropped in silence. | MCP's priming event. | A real one has the same id on both `GET`s. |
| An answer of OpenAI broke if its last event, or the first after a cut, had over 4 MiB. | A cut, or a stray event. | The fields at its start say which it is. |
| Half an answer ended cleanly if two `GET`s began with priming events. | A new answer for each request. | The event after those. |

**Cause.** In each row, one reply has two meanings. Three fixes in turn picked one meaning, and each review found a server that meant the other.

**Fix.** The anchor never picks. A hang-up, a silence and a blank event are not the server's word, so it asks a question that the two kinds of server answer differently
(`anchor/src/egress/resuming/inquiries.rs`, and `Priming` in `seam.rs`). Where the events have a last word, which is `[DONE]` or the response to a call of MCP, it need not ask.

**What the next review broke.** The first version is "Ask a server again where its reply about an answer has two meanings".

| It had | But | Now |
|---|---|---|
| `OPTIONS` as the sign of life | A proxy that does CORS answers that for a dead server, so half an answer ended cleanly | `HEAD`, which goes the way of the `GET` |
| A replay that ends at the same event as proof of a close | A server that long-polls always ends there while its next event is slow. That cut an answer in silence, with no fault | Undone. An error after a whole answer is the lesser harm |
| Only unnamed events as priming | A greeting with a fresh id and a name passed for a new answer | Any event with no data |
| Priming as a habit of the server | One that primes only when it has nothing lost a real empty event | An id that comes twice is real |
| A close after only a priming event as a refusal | With `retry:`, that is how a server polls | It is asked again |
| The last event as a call's response | A log message may follow that | Any event so far |

**What would not do.** These were reasoned through, not built.

- To see whether a connection that sends nothing is dropped too. That needs no new request, but a proxy that waits for the first byte would pass for a living server.
- `OPTIONS *`, which a proxy may answer itself.
- To ask for the replay while the first `GET` still waits, which would save 30 s. A server with one reader for each answer would end the first, and that would pass for its word.
- To believe a close that follows its last event at once. So does a crash that the event has caused.
- To take any result of JSON-RPC for the last. Other protocols send many, and MCP had batches before 2025-06-18.
- To go on from a priming event's id. A server that had begun a new answer would then give the same event twice.

**Tests.** In `anchor/tests/anchor/resumed_answers.rs`, from `hang_ups_confirm_a_close_only_if_the_server_shows_each_time_that_it_lives` to `fresh_empty_events_do_not_confirm_a_close`,
and `an_event_that_is_too_long_to_hold_may_end_an_answer_or_be_the_first_of_its_rest`.

**Cost.** The clean end comes 6 s late from a server that hangs up. No event is delayed by that. A server that primes is asked three times instead of twice.
One that has forgotten the answer, and only primes, gives its error after 30 s instead of 6, or after half an hour if it sends `retry:`. A long event after a cut is still an error if its number comes after its first 4 MiB.

## The third review

It tried the second version. Its `HEAD` had no `Last-Event-ID`, so a server that routes `HEAD` to its `GET` began eight new answers. It now keeps that header.
Six of its eight other finds [are fixed](what-was-known-of-an-answer-was-forgotten.md), and the fix of a seventh was undone. The last is the second case below.

## What no fix can do

Take a server whose bodies end with their connection, whose events have no last word, and which holds the `GET` open. Its whole answer is byte for byte one that a proxy has cut before an event that takes
longer than the anchor waits. So either the first ends in an error or the second ends cleanly, and guarantee B decides. The program has had every event by then.
`a_whole_answer_ends_cleanly_though_its_server_holds_every_later_request_open` is expected to fail. The same holds for a server that hangs up on `HEAD` too.

Or take such a server that answers each `GET` with a fresh id and `retry:`, and closes. That is what MCP tells a server to do while it works. For any number of requests, one that is done
and one whose next event comes just after them send the same bytes. Longer polling only delays the error, and a clean end, as in 0.4.0, cuts the second in silence.
`a_whole_answer_ends_cleanly_though_its_server_greets_as_one_that_polls` is expected to fail.

Undoing the replay's test had also deleted the assertions that a silence leaves an answer cut. `silence_confirms_no_close_whatever_a_replay_would_bring` has all 32 cases again, and none may be whole.
