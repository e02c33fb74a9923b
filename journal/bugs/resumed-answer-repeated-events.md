# A resumed answer repeated events

**Found by** an independent review of the code against providers' documents.

**How it showed.** Asked for what follows event 5, a server began at 3. The program read 1 2 3 4 5 3 4 5 6, and a clean end.

**Cause.** A program keeps only an answer's first id and its last, and the anchor took any other for a new one.

**Fix.** A replay must come by the last id (`anchor/src/egress/resuming/seam.rs`). So a new stream's events are withheld for 500 ms, and dropped if that id follows. If it comes later, the answer ends in an error.
An id that is the last one plus 1 is not withheld. One that is numbered between the first and the last is never passed on.

**What would not do.** Hashes of recent ids in the cursor would be journaled with every token, and 0.4.0's anchors could not read them. Dropping by number alone loses events if ids are not in order.

**Test.** `events_that_a_server_replays_are_dropped_or_else_end_in_an_error`.

**Cost, and what is left.** With opaque ids, as Gemini's are, a pause is 500 ms longer. A replay of such ids that is itself cut is not noticed, nor is any during which the anchor hands over to or from 0.4.0.
Gaps still cannot be seen, and a greeting without an id cannot be told from a new event.
