# A user who left put the old code out of a rescue's reach

**Found by** an independent review of the fix for rescues.

**How it showed.** After a bad upgrade, an idle user closed its WebSocket, and the new code echoed the close frame. It then failed, and `fork` was refused.

**Cause.** Any write to a user counted as an answer.

**Fix.** On a WebSocket, only a frame of a message counts. The count is not stored, and no guest can see it.

**Test.** `a_control_frame_answers_nobody`.

**Cost.** None.
