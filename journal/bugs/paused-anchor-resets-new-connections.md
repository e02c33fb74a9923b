# An anchor that was paused for over 10 s reset the connections that it had just accepted

**How it showed.** In a storm, an anchor was paused for 12 s. As it resumed, a user's request got a reset. Aimed at, that happened to 50 requests of 50.

**Cause.** A new connection has 10 s to show its credential. That timer counted the pause, and fired before the anchor had polled the socket, in which the whole request lay.
[A dial](paused-anchor-fails-its-dials.md) had the same fault.

**Fix.** Both limits are counted in ticks of a second, and a pause of any length takes one tick (`crates/net/src/deadline.rs`). That holds for every role's handshakes.
Links already counted their silence in that way.

**Tests.** `a_user_who_has_just_connected_outlasts_a_pause_of_the_anchor` and `a_dial_outlasts_a_pause_of_the_anchor`.

**Cost.** A timer fires once a second for each handshake or dial that takes that long. No format changed.
