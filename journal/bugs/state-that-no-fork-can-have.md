# State that no fork can have

**Found by** independent reviews of rescues.

**How it showed.** `fork` was refused, and the failed program kept its state, in three cases.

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
  and a program whose history begins with both a fork and a takeover.

**Cause.** All of that took for granted that a fork's time passes and its connections break. Those are the only inputs that it gets unasked, and they are what kills it.

**Fix.** As a last resort the rescue is *paused* (`executor/src/restore/rescue/paused.rs`). The live recorder admits no elapsed time, and inherited streams wait as held ones do.
It is otherwise an ordinary program, so the ordinary `upgrade` is the hand-over, and no history begins with both a fork and a takeover. With no handler, users and `cp` still reach its state.
The moment must follow the program's last write to a user or a raw connection.

Silence also makes the cut by bytes sound: the guest waits for the rest of the fatal message for ever. The cut counts only if the guest then writes as much as the failed program did.
A paused rescue that would give its state is preferred to old code that lacks what was confirmed to servers.

**Rejected on paper.** Letting `release` end the pause: the program would fail at once, and the parent's effects would leave again.

**What failed.** The first version let the ordinary search's check decide whether the last turn was the fatal one. With the fatal call under way since before that turn, the program seemed to have failed within it,
and the rescue lacked an answered turn. `a_rescue_goes_back_to_the_old_code_only_if_the_new_has_answered_nobody` showed it.

**Test.** `a_paused_rescue_keeps_what_failing_new_code_has_confirmed_and_hands_it_to_the_next`. Three tests in the same file that expected a refusal now expect every confirmed turn.

**Cost.** It needs format level 3. A refusal takes up to about 35 more rehearsals. New code that has only logged in to a database is now rescued paused, and needs an `upgrade`, where it went back to the old code.

## What is left

A program that confirms the fatal message and then fails, or writes to a user in the very step in which a timer kills it, has no moment after its last write. It is still refused: no input lies between that write and the failure, so every state that has the write fails.
New code that gives no state still goes back to the old, which lacks what was confirmed to servers. A handler that waits for a timer cannot answer while it is paused.
