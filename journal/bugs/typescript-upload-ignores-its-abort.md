# An upload ignored its abort

2027-01-09. Found by an independent review.

**How it showed.** A `fetch` whose body was a silent stream never ended, though it had a timeout of half a second.

**Cause.** It read the whole body before it looked at the signal. An endless stream would likewise have filled the heap.

**Fix.** An abort cancels the stream and rejects the call. So does a body of over 64 MiB, which is the host's limit. A stream that fails, or is not as long as its `Content-Length`, gives "fetch failed".

**Why it is still read whole.** An effect is journaled before it is sent, and the anchor sends nothing until it has all of it, so that it can try again. Passing the pieces to the host as they come would move the buffer, and reach the server no sooner.
This way an upload that is given up never leaves the program, and cannot pass for a request that was written whole and closed.

**Test.** "an upload" in `streamed-bodies.js` gives one up in eight ways, and compares with Node.js both the error and what the server has had.

**Cost.** A program needs a new build.
