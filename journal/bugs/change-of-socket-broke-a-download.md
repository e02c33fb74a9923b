# A change of socket broke a large download

**Found by** an independent review of the clients.

**How it showed.** `drain` broke a 20 MiB download in 3 tries of 3, if the other anchor was 20 ms further away.

**Cause.** The old socket's close made the user absent just before its new claim came. No write waits for an absent user, so a guest that was blocked at 3 MiB wrote past 4 MiB at once.

**Fix.** For a stream that is backed up, the live recorder admits the loss 10 s late, and not at all if the user is back by then. The anchor says `Unknown` for a socket that closed, and `AnchorLost` for a user who has been silent,
who has had that time already. The JavaScript client also keeps its old socket until the new one is accepted, which helps beside 0.4.0 nodes.

**What was rejected or failed.** Blocking writes in the first seconds of an absence changes what a replay runs through, and would have needed a format level. Delaying every loss would delay the pongs that the host gives for an absent user.

**Tests.** `a_slow_reader_that_changes_its_socket_is_never_absent`, `a_slow_reader_that_stays_away_holds_the_guest_up_for_ten_seconds_and_a_silent_one_no_longer`.

**Cost.** A guest that is blocked on a slow reader who has gone stays so for 10 s more.
