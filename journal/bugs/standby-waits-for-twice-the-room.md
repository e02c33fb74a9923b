# A standby waited for twice the room that a new base needed

**How it showed.** An independent review gave a standby with a full cache a new base, and then made room for it. It was not fetched.

**Cause.** Such a base is [named twice](standby-makes-a-wrong-copy-of-a-base.md). It was downloaded twice in vain, and counted twice among the bytes that did not fit.

**Fix.** It is downloaded, and counted, once.

**Test.** `a_base_that_is_named_twice_is_fetched_as_soon_as_there_is_room_for_it_once`.

**Cost.** None.
