# Raw output that had no anchor yet was dropped at a trap

**Found by** an independent review, by reading.

**How it showed.** A guest wrote to a raw connection while it had no route to any anchor, and trapped or was stopped. The bytes were never sent.

**Cause.** An ending program waited for closed requests, and then for the anchors that held its streams. This stream was neither.

**Fix.** It also waits until each raw connection that has output has an anchor.

**Tests.** `a_program_that_ends_waits_for_an_anchor_for_what_it_has_written_to_a_raw_connection`.

**Cost.** Such a program does not end while all anchors are away, unless it is stopped by force.
