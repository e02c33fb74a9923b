# An anchor that no executor reached kept its resuming users, or gave them up

**Found by** an independent review of the clients.

**How it showed.** A user stayed at an anchor that was cut off, beside a sound one, until its window had passed. In an outage of all executors, a user with a window of an hour got a final error after 120 s.

**Cause.** The anchor answered pings and said `move` only in a drain. It applied a new user's timeout to one who was taking a connection up.

**Fix.** An anchor that is cut off says `move` every 4 s. Only the program decides that a connection which has begun is over.

**What was rejected or failed.** Refusing handshakes while cut off would end the connections of users who lose a socket while all anchors are. The first version advised only users who had been accepted before, and the review's script showed that a new request still hung.

**Tests.** `an_anchor_that_no_executor_reaches_advises_a_move_and_gives_no_connection_up`, `a_new_user_is_advised_to_move_too_and_waits_as_long_as_a_standard_one`.

**Cost.** While all anchors are cut off, each resuming user makes a handshake every 4 s.
