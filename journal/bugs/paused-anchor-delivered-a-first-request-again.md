# A paused anchor could deliver a resuming user's first request again

**Found by** reading, when requests were given an age.

**How it shows.** An anchor takes a first `open` and is paused. The user repeats it elsewhere, and is answered. The window and 256 more connections pass. The anchor wakes, and the request is carried out again.

**Cause.** Only that anchor's clock stood in the way. It allows a first request 120 s whatever the window, is lost in a handover, and is not read again for a frame that is already queued.

**Fix.** A claim can be left behind only if its user has asked on several sockets, and the host sees that: it grants a claim with `is_new` and an `attempt` above 1.
From format level 3 on it then journals `KeepName`, and keeps that name for good, up to the last 4,096. No clock is involved.

**What would not do.** To refuse a first request that is older than the window gives a 409 after any stall that outlasts a short window, and still misses the queued frame.

**Test.** `a_first_request_that_was_repeated_is_refused_however_late_it_comes`.

**Cost, and what is left.** Up to 115 KB of state. Those names count towards the 16,384 at which a program refuses every repeated first request with a 409.
That refusal was safe, and [too wide](busy-program-refused-repeated-requests.md).
