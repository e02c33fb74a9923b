# A rescue lacked a turn that was answered just before a fatal timer

**Found by** independent reviews of rescues.

| The failed program | Its rescue | Cause |
|---|---|---|
| Finished a long turn in its last second | Began in the middle of that turn | Only the moment before a turn counted as lacking it. |
| Set a fatal timer, and had its next turn in its last second | Lacked both turns | The first was shown to be fatal, so no pause was tried. |
| Had its last turn just over a second before the timer | Died before an upgrade | One second counted as serving for a while. |
| Made a call with a short timeout | Was not held, and made it again | Only calls that were still awaited after the rehearsal counted. |

**Fix.** The survey notes after which moments a user was written to. A moment in the middle of a turn that was finished needs the same proof as one before it.
A pause is preferred where it keeps more, or where the fork would fail within 30 s. Calls are watched from the start of the rehearsal.

**Tests.** `a_rescue_has_a_long_turn_that_was_answered_just_before_a_fatal_timer`, `a_rescue_has_the_only_turn_that_came_just_before_a_fatal_timer`,
`a_rescue_that_would_fail_before_it_could_be_upgraded_is_paused`, `a_rescue_that_would_repeat_a_call_and_give_it_up_is_held`.

**Cost.** More rescues are paused. Below format level 3 the first case is refused, and the second and third are as they were.
