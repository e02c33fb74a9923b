# An answer's cancellation was lost with its anchor

**Found by** an independent review of the clients.

**How it showed.** An anchor got `SIGTERM`, its user was cut off, and the program closed the model's background answer. No cancellation was sent, so the model went on charging. The same if the anchor was silent and then died.

**Cause.** The host opens the cancellation's stream and closes it at once. No connection waits for it, so nothing saw that it had been refused or lost.

**Fix.** Before it records such a loss, the recorder admits `ResendCancel` for each cancellation of which nothing was acknowledged, and that goes to another anchor (`runtime/src/host/net/streams/cancels.rs`).

**What would not do.** Sending it again from the loss's own record would change how old journals replay.

**Test.** `a_cancellation_that_its_anchor_never_took_goes_through_another_from_level_3_on`.

**Cost, and what is left.** The record needs format level 3. An anchor that dies between its acknowledgement and its request still loses one. One whose acknowledgement is lost causes a second, which does no harm.
