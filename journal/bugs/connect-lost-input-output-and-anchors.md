# `connect` lost input, output and anchors

**Found by** an independent review of the clients.

**How it showed.** After a line that was not UTF-8 it sent nothing more. Behind `less` it lost its connection. It never tried an anchor that was drained when it began. It exited with 0 after a close with 1011.

**Cause.** It dropped the error of reading a line, wrote to its output in the task that answers pings, asked for the URLs once, and ignored the close code.

**Fix.** Such a line is a binary message. Output has a thread. Each dial has the URLs asked for again, beside it. A code other than 1000 or 1001 is an error.

**What was rejected or failed.** Asking for the URLs before a dial would make a change of anchor wait for the controllers.

**Tests.** `connect_sends_any_bytes_while_nobody_reads_its_output_and_finds_an_anchor_that_was_drained`, `a_close_that_reports_a_failure_is_an_error`.
