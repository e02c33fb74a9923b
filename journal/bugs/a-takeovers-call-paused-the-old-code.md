# A takeover's call paused the old code

2027-01-10. It was noted while [rollbacks](../rollbacks.md) were measured.

**How it showed.** If new code made a call as it took over, `rollback --rewind` left every program paused.

**Cause.** That call began the first turn, with no input, so it counted as a timer's. A rewind over a timer's turn pauses the program, since the timer would fire again.

**Fix.** The live recorder marks that turn as a start. Only a rewind to just before that very turn still pauses, since the call is then still open. Marks are journaled, so no stored turn changes.

**Tests.** `a_call_that_new_code_makes_as_it_takes_over_does_not_pause_the_old_code`.
