# A closed request vanished on an idle connection

**Found by** an independent review.

**How it showed.** Node's server was busy for 3 s while a closed request was written to a connection that the anchor had kept. Node ran its idle timer before it read, and the request neither arrived nor was logged.

**Cause.** Reuse is safe only because a lost attempt is repeated. But a closed request got its receipt 50 ms after the server's kernel had it, and the reset that followed was ignored.

**Fix.** A request that is closed before it is sent gets a new connection. One that is closed later gets its receipt only from an answer. A hang-up within 10 s repeats it, and silence logs it as in doubt. One that was given up waits 50 ms, since an SDK's next try is behind it.

**Tests.** `a_request_that_is_closed_before_it_is_sent_gets_a_new_connection` and `a_closed_request_on_an_idle_connection_is_repeated_or_in_doubt_unless_it_is_answered`.

**Cost.** A connection for each closed request. In the second case, later requests to that server wait for up to 10 s.
