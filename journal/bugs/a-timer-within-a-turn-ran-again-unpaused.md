# A timer that had called within another turn ran again after a rewind

**Found by** reading, and listed in [going back](../going-back.md#what-is-left).

**How it showed.** A timer paid while a user's request was under way, and so joined that turn. A rewind to before it brought the timer back, unpaused, and it paid again under a new key.

**Cause.** Only a turn that a timer had *begun* paused the rewound program. Pausing for any timer would pause every program that pings.

**Fix.** The recorder marks a turn in which a timer woke the guest, a timer from before the turn was due by then, and the guest made an effect before it next waited. A ping makes no effect, and a pause before a retry is usually no older than its turn.
The number of the last such turn also passes through a rewind, so that a later one to a turn that was left behind knows of it.

**Test.** `a_timer_from_before_a_turn_that_calls_within_it_counts_as_a_timers_turn`.

**Cost.** The host sees only a guest's earliest timer. One that both ticks and sleeps before a call comes back paused though it need not. A timer that comes due while the guest is computing is not seen, and its call is only listed.
