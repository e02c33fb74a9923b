# A message that waited for admission was lost to its guest's ping timeout

2027-01-10. Found by an independent review.

**How it showed.** A guest that pings, as Python's `websockets` does, closed the socket with the message unread. That happened when the user had closed or hung up, when the message was over the window, or when the pong shared a frame.

**Cause.** The guest got only a copy of the user's own pong, which had to arrive, and in a frame of its own.

**Fix.** The host answers the guest's pings itself while the stream's input waits, as it does for an absent user. Each pong is a record, so no replay has changed.

At first the copy stayed for one case: a ping that was on its way when a checkpoint was taken, which the next incarnation did not know. If that user had also left, the guest still timed out. A checkpoint of level 4 now has the last ping of every WebSocket, and the copy is deleted.

**Test.** `the_host_answers_a_ping_once_for_a_user_whose_input_waits_unless_the_user_has` and `the_host_answers_a_ping_from_before_a_restore_and_that_begins_no_turn`.
