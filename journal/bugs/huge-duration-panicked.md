# A time that overflowed panicked whoever read it

**Found by** an independent review of the limits.

**How it showed.** A ticket with the `ttl` "18446744073709551615s 1000ms" panicked a task of the anchor or the controller. The same text in a manifest panicked `deploy`.

**Cause.** `humantime` checks its sum of seconds, but lets exactly 10⁹ nanoseconds through to `Duration::new`, which carries them.

**Fix.** All three callers use `duration::parse`, which gives the library one term at a time and adds them with a check. A limit of twelve digits was considered first.
It would not do, since twelve digits of years reach the same sum.

**Test.** `terms_are_added_and_a_sum_that_overflows_is_an_error`.

**Cost.** None.
