# `logs --follow` skipped output after a rewind

**Found by** an independent review.

**How it showed.** New output was not shown until it had passed the old offset, so as much was skipped as the discarded turns had printed, with no warning.

**Cause.** A rewind sets the console's offset back. The API answered with the larger of the two offsets, and the command noticed only jumps forward.

**Fix.** None yet.
