# An anchor that had been paused refused a connection to a sound server

**How it showed.** In seed 30017895 of the simulation's `Random`, an anchor was paused for 25 s just as it dialled a raw connection. It was not declared dead, and the server was well, but the
guest was told that its connection had been refused.

**Cause.** A dial has 10 s, which were read from the clock. So the anchor held its own pause against the server.

**Fix.** The time is counted in ticks of a second, as a link's silence is, so a pause takes one of them at most.

**Test.** `a_dial_times_out_for_a_silent_server_but_not_for_a_pause_of_the_anchor`. The seed passed too.

**Cost.** A dial that lasts wakes once a second, and on an overloaded anchor it is given up later. No format changed.
