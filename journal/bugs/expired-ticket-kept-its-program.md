# An expired ticket woke its program, and kept it from `[lifetime] idle`

**Found by** an independent review of the fix by which a connection outlasts its credential.

**How it showed.** An expired ticket's holder sent an `open` with `is_new` false every 3 s. Each got a 409, but each woke a long sleeper, which was never removed.

**Cause.** Expiry was skipped on the client's word that a connection was open. Only the program's host checked that word.

**Fix.** Whoever knows that no such connection can be open refuses first.

- The leader knows it of a long sleeper, which has no streams. It answers the lookup with the 409, and counts no use.
- From format level 3 on, a host that has no resuming user at all refuses with `Release` in place of `Reset`. The anchor then knows that every earlier connection is over, and refuses credentials
  that had expired before that. It allows 195 s for a request that was checked in time and was still on its way.

**What would not do.** These were reasoned through, not built. A sleeper's executor cannot refuse by itself: it may be a zombie, and the anchor would take the frame for proof of a stream that no journal has.
To spend a credential at its first 409 would break its other connections.

**Tests.** `a_user_who_only_takes_a_connection_up_neither_wakes_a_long_sleeper_nor_keeps_it`, `a_refusal_tells_an_anchor_of_level_3_that_no_connection_is_left_to_take_up`,
`an_expired_ticket_no_longer_reaches_a_program_that_has_had_no_connection_since`.

**What is left.** A program that is no long sleeper can be reached for 195 s after the expiry, and then once through each anchor's process. At level 2 that has no bound.
