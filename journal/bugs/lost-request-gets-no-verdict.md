# A program whose journal had lost a whole request went on silently

**How it showed.** A counter answered a user, and its journal was then put back to before that request, as by a disk that loses synced writes. The next user got the same number, and there was no verdict.

**The cause.** A replay is checked against the streams that anchors still hold, and against the highest serial that the program has opened at each. A user who had been served and had left was in neither.

**The fix.** An anchor also keeps the highest serial of a user for whom the program has sent any frame, and states both in `Attached`. Frames pass the output gate, so that user's arrival was durable,
and a faithful replay cannot fall short of it. A program now waits for every anchor within reach before it goes live, and not only for those that hold its streams. So it gets the usual second try, and serves nobody first.

An anchor that has died takes this evidence with it, and input that caused no output leaves none.

**Test.** `a_sleeper_that_has_lost_all_of_a_user_who_has_left_is_diverged_too`.

**The cost.** `Attached` and an anchor's handover have a new field. For the 3 s until a paused anchor's link is given up, any start, wake or failover waits 250 ms for it, where only those with streams there did.
