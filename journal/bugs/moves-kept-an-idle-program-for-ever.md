# Moves and upgrades kept an idle program for ever

**Found by** an independent review of teams and lifetimes. With `idle = "10s"` and a move every 6 s, a program with no user was still there after 50 s.

**The cause.** Three things started the count afresh: the leader dropped the idle time of a release, the next executor counted from zero, and any wake reset the executor's count, even one for an upgrade.

**The fix.** A wake only interrupts the count, and [a use](lifetime-deleted-a-program-that-cp-had-written-to.md) resets it. The leader keeps the time of a release, and tells the next owner by `Order::WasIdle`, so that it offers the program in time.

**Not chosen.** Having the leader order the program away by itself. An owner puts away only what it has offered, and the leader cannot see a user who is already attached.

**Tests.** `a_move_carries_the_idle_time_over`, `idle_time_outlasts_a_move_and_a_wake_but_not_a_peer_a_copy_or_a_timer`.

**Cost.** The order belongs to format level 3. At level 2 a program goes once it has stayed on one executor for its lifetime, or has become a long sleeper.
