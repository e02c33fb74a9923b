# The simulation's guest answered before it was asked

**How it showed.** After a change to the leader's timing, seed 17 of `Histories` said that the fork of a failed program lacked what its parent's users had seen. It had gone back over three messages that were answered.

**Cause.** The guest sent its `101` as soon as a user connected. In this seed the request arrived 0.4 ms later. An answer that comes before its request opens no WebSocket, so the host counted no messages on that connection.
The last turn then seemed to have had one input, another user's, and the fork left it behind without asking for `--before`.

**Fix.** The guest waits for the request. No real server can answer sooner, since a WebSocket's answer depends on the request's key. The product and the check are unchanged.

**Not chosen:** counting any further bytes on an answered connection as an input. A request whose body follows a `100 Continue` would then have been two.

## A check that was restored with it

In an overload, the simulation had excused any 503. It now excuses only one that has admission's own words. Each such user's request has a number, and no program may ever echo one that was refused (`history/refusals.rs`).
