# One gap in speech stalled it for a whole overload

2027-01-10. Found by an independent review.

**How it showed.** A speaker who paused for 200 ms [waited for 13 to 25 s](../review-of-admission.md#one-gap-in-speech-stalls-it-for-a-whole-overload).

**Cause.** Speech was known only by following a piece that had been let in. After a gap, the next piece was a new turn in a line that serves its newest first, and all later ones waited behind it.

**Fix.** Data that keeps arriving for a waiting program, with gaps under 150 ms and for 200 ms in all, is speech, and lets itself in. A sleeper is woken by the same rule. A quota of turns still holds it back.

A longer gap for those who have spoken was rejected: a client that detects voice is silent for as long as the agent talks. Counting frames was rejected too, since one large message is many.
A slow upload of one message passes for speech, and so does not wait.

**Tests.** `speech_that_follows_a_pause_waits_only_until_it_has_shown_itself`, and the simulation's `OverloadOfAlarms`. That first reported an alarm that never rang after a move. The simulation's wall clocks differ by up to two hours, so the scenario now sets them alike.
