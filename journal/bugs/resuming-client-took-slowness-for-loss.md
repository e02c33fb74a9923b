# The resuming client took slowness for loss

**Found by** an independent review of the clients.

**How it showed.** At 4 KB/s a fetch never got a byte. Of 300 fetches at once in Chromium, 109 failed with "cannot be reached".

**Cause.** Its timeouts counted waits that were not the anchor's: a 64 KiB message that was still arriving, a pong behind 1 MiB, and the browser's own queue of handshakes.

**Fix.** Messages have 4 KiB in both directions. A client pings after each that it sends, and speaks every few seconds while it receives, so each end hears the other between the bytes. In Node any byte counts.
In a browser four handshakes to an origin run at once, and a timeout starts with its handshake. When one times out, all that wait for that origin go to their next.

**What was rejected or failed.** Longer timeouts would lengthen every pause after a real loss. A queue in a module of its own: during a roll a page may load its modules from anchors of two releases, so the client keeps its set of files.

**Tests.** `the_client_follows_the_protocol_over_scripted_sockets`, `an_answer_comes_in_small_messages_and_its_end_says_whether_the_upload_is_still_read`.

**Cost.** Sixteen times as many messages in a download. The time that this takes was not measured.
