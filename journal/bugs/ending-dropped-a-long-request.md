# A stop or a trap dropped a long request that had been written and closed

**Found by** an independent review of [the parting of a program](stop-dropped-written-output.md).

**How it showed.** With no fault, a program wrote a `POST` of 2 MB, closed its socket and trapped. The server never got it. One of 900 KB arrived. A `stop` lost one of 40 MB.

**Cause.** A request leaves one window of 1 MiB at a time. Acknowledgements open the window, but they are records, and a program that is parting makes none.
The worker took the answer to its last attach for delivery, though the rest had never left.

**Fix.** The acknowledgements stay in the inbox, and a parting program sends a window beyond them (`runtime/src/program/last_output.rs`). It attaches for the last time only once every request has left or been refused.
Nothing is recorded, and the anchor's window is respected, so this holds at every format level.

**Rejected on paper.** A wider last window, as resuming users have, would have to be 64 MiB, outside the anchor's budget for requests, and would wait for level 3.

**Test.** `a_program_that_is_ending_sends_the_rest_of_a_long_request_and_records_nothing`.

**Cost, and what is left.** A stop, or the news of a trap, waits for the upload. That still ends after 17 s, and a request that has not left by then is lost.
