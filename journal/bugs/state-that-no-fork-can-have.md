# State that no fork can have (open)

**Found by** independent reviews of rescues.

**How it shows.** `fork` is refused, and the failed program keeps its state, in three cases.

| Case | Why no moment will do |
|---|---|
| New code that always fails has answered a user | Each moment after that answer has the new code, and fails. Each moment of the old code lacks the turn. |
| A turn was answered in the last second before a fatal timer | Each moment after the turn has the timer, and fails before a command could reach it. Each one before lacks the turn. |
| A server's fatal message came in one piece with confirmed ones | The host cannot tell where a message ends. [A cut by bytes](rescue-lacked-answered-inputs.md) hands the guest half of the fatal one. |

**Why the search cannot be mended.** A fork is a moment of the past that runs on. In the first two cases every moment either fails or has lost what a user was told is saved.

**What was considered.** None of these was built.

- Going back anyway, with a count of what is lost, breaks the promise that a rescue loses no harmless turn.
- Giving the answered turns to the old code again repeats their effects, and its answers may differ from those that users have.
- Asking the failed code for its state at its last wait, with its clock standing still, and giving that to the app's latest deployment, would lose nothing in the first two cases. It needs a handler, a wait between turns,
  and a program whose history begins with both a fork and a takeover. That is a new operation, and the one way left to try.

**Test.** [The second case](../../known-issues/reviews/answers/rescue_is_refused_if_a_turn_was_answered_just_before_a_fatal_timer.py) is expected to fail.
