# A lifetime deleted a program that `cp` had just written to

**Found by** an independent review of teams and lifetimes. With `idle = "30s"`, a program and its files were deleted 9 s after `cp` had confirmed a file.

**The cause.** The only evidence of use was that an incarnation had attached to an anchor. A copy makes no attach, so the idle time from before the wake stood.
An attach was wrong in the other direction too: a program that has moved attaches to its witnesses with no user at all.

**The fix.** Use is now counted where it happens, and the flag for attaching is gone. On an executor, `IdleTimes::handle_use` gets each peer's stream and bytes, each copy and each timer.
For a program with no executor, the leader's `note_use` gets each copy and each waiting user. So a user who gives up before the program is woken has used it too, which no script had tried.

**Tried first.** Clearing the time at the leader alone. That is not enough once [a wake no longer starts the count afresh](moves-kept-an-idle-program-for-ever.md), since the executor would report the older time back.

**Tests.** `idle_time_outlasts_a_move_and_a_wake_but_not_a_peer_a_copy_or_a_timer`, `a_user_who_gives_up_before_the_program_attaches_has_used_it`.

**Cost.** None to speak of: the record is written in the commit that wakes the program.

**After a review of the fix.** Only the start of a user's wait counted, so a long wait for an executor used the lifetime up. The wake that ends such a wait now clears the idle time
(`a_users_wait_for_an_executor_is_a_use_until_it_ends`).
