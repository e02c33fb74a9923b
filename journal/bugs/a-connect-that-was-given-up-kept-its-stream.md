# A `connect` that was given up kept its stream

**Found by** an independent review of the clients. It came with [the fix for closed ports](python-connected-to-a-closed-port.md), so 0.4.0 does not have it.

**How it showed.** After 256 of Python's connections had timed out or been cancelled while they dialled, every `connect` gave `EMFILE` and every effect a 503, until the program moved.

**Cause.** An anchor sends only its latest receipt. The host took the first one for word of the dial and for nothing else, though it was also that of the guest's close.

**Fix.** A receipt that is news is journaled as a receipt, and ends the dial too.

**Test.** `a_connection_that_is_closed_while_it_dials_is_forgotten_at_the_one_receipt_for_both`.
