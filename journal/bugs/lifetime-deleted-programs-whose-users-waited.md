# A lifetime deleted programs whose users waited for a paused leader

**Found by** an independent review of teams and lifetimes. Users came 13 s into a lifetime of 20 s, while the only controller was paused for 15 s. As it went on, it deleted all three programs.

**The cause.** The leader took the absence of an inquiry for the absence of a user. Its first tick ran before it had read its anchors' messages. There was a grace of 5 s, but only after an election.
By the same mistake, a user at an anchor that was cut off from the leader could not save a program.

**The fix.** A program is removed as idle only once every living anchor has been heard since its time ran out, at the end of 5 s of unbroken reports (`AnchorStates::lag`).
That one rule covers an election, a pause and a partition, and replaces the grace. The time for which a leader was paused, or could save nothing, is also left out of the count.

**Not chosen.** Stopping the cluster's clock during a pause, which is simpler. Long sleepers' timers count by that clock, and would all have been late.
The first fix kept the pauses in the leader's memory. An independent review of it restarted the leader after a pause, and a program with `idle = "45s"` went after 12 s with a leader.
Their sum is now saved beside the clock.

**A wrong first try** allowed 1.2 s for an anchor to mention a new user, which made every removal that much later than an older test expects. That allowance is for a lost inquiry, and none is lost on an unbroken connection. It is 0.5 s.

**Tests.** `a_user_who_came_while_the_leader_was_paused_keeps_its_program_and_the_pause_does_not_count`, `no_program_is_removed_as_idle_while_a_living_anchor_is_not_heard`.

**Cost.** Removals come half a second later. While one living anchor is out of touch with the leader, no idle program is removed.
