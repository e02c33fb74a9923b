# A turn failed with an anchor that had none of the program's users

**How it showed.** A user was connected through one anchor, and a single request came and went through another. The user's next turn failed when that other anchor was killed.

**The cause.** Effects left through the anchor on which a user had last connected, whether or not that user was still there.

**The fix.** Before each slice the worker asks for the newest user who is still connected. If there is none, the route stays as it is.

**Tests.** `an_effect_does_not_depend_on_the_anchor_of_a_visitor_who_has_left` and `effects_leave_through_the_anchor_of_the_newest_user_who_is_still_there`.

**The cost.** One more record when such a visitor leaves. Speed was not measured.
