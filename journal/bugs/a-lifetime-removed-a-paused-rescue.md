# `[lifetime] idle` removed a paused rescue

**Found by** an independent review of the operator's tools. 0.4.0 has no paused rescues.

**How it showed.** A paused rescue with a timer was deleted while it waited for its upgrade. Its parent had been removed, so its state was gone.

**Cause.** A pause hides a program's timers, so it looked like one that only a user could wake.

**Fix.** A paused program is never idle. It waits for an operator, as a failed one does, and no lifetime removes those.

**Test.** `a_paused_rescue_is_not_idle`.
