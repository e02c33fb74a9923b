# A lifetime deleted a restored program that had been in use

**Found by** an independent review of teams and lifetimes. A program whose user sent five requests a second all through a backup was deleted 8 to 13 s after the restore, with `idle = "40s"`.

**The cause.** A wake leaves the long sleeper's idle time in its record, in case the wake serves nobody. The owner's last report then keeps or clears it, and a failover clears it.
A restore ends the incarnation by another road, and kept it.

**The fix.** A restore clears the time of every program that had an owner, as a failover does.

**Not chosen.** Sparing all held programs, which the review suggested. A fork that nobody releases would then stay for ever, and the manual says that a lifetime applies to every program of the app.

**Test.** `a_program_that_had_been_woken_is_restored_without_the_idle_time_from_before`.
