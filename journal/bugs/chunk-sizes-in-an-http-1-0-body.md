# A guest that spoke HTTP/1.0 found chunk sizes in the body

**How it showed.** A server answered `hello` and closed. The guest read `5`, `hello` and `0`, on lines of their own.

**The cause.** The anchor speaks HTTP/1.1 to servers, and gave the guest every answer without a length in chunks, whichever version the guest had spoken.

**The fix.** Such a guest is given the bare content, whether or not the server sent chunks. Its connection ends with the answer: cleanly if that was whole, and otherwise with a reset.

**Tests.** `a_guest_that_speaks_http_1_0_is_given_no_chunks`.

**The cost.** The state that an anchor hands over has changed.
