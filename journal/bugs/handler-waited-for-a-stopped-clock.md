# A state handler waited for a clock that stood still

**Found by** an independent review of [the fix that stops the clock](upgrade-left-files-ahead-of-the-state.md).

**How it showed.** A handler tidied up until 200 ms had passed. It spun for 10 s, and the upgrade was refused. 0.4.0 upgraded it.

**Cause.** The clock ran again only for a guest that blocked on a timer, or got input.

**Fix.** It also runs again after 10,000 readings, or five seconds. As in the other cases, any output or change to a file since the question then makes the host ask again.

**Rejected.** A short limit of time alone would also start the timers beside a handler that merely encodes a large state. A count alone would miss a handler that works long between readings.

**Test.** `the_clock_moves_again_for_a_handler_that_keeps_reading_it`.

**Cost.** A handler that passes either limit, and also writes to a file or a peer, is refused as busy.
