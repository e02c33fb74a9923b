# A resuming request was carried out twice, or refused for no reason

**Found by** an independent review of the clients.

**How it showed.** A user who was suspended just after a POST, for longer than the window, had it carried out again. A program with 16,384 requests in its window refused every new user whose first URL was dead.

**Cause.** A name is kept for the window, and nothing said how old a repeat was. The client counted failed dials as attempts, so a first request looked like a repeat.

**Fix.** `open` has `age_ms`, by whichever of two clocks has moved further. The anchor adds its own wait, and clears `is_new` if the sum reaches the window. The client counts only `open`s, and clears `is_new` itself after two minutes, for 0.4.0 anchors.

**What was rejected or failed.** A time of day in the claim would turn skew between nodes into refusals. A challenge costs each request a commit. Giving up after 10 s by the wall clock would fail users who are well within their window.

**Tests.** `a_request_that_was_first_sent_before_the_window_begins_nothing`, `the_client_follows_the_protocol_over_scripted_sockets`.

**Cost.** None in formats: the host is unchanged. So a true repeat is still refused while 16,384 names are kept, and a 0.4.0 client has both bugs.
