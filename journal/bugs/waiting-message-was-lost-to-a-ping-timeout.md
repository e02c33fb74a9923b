# A message that waited for admission was lost to its guest's ping timeout

2027-01-10. Found by an independent review.

**How it showed.** A guest that pings, as Python's `websockets` does, closed the socket with the message unread. That happened when the user had closed or hung up, when the message was over the window, or when the pong shared a frame.

**Cause.** The guest got only a copy of the user's own pong, which had to arrive, and in a frame of its own.

**Fix.** The host answers the guest's pings itself while the stream's input waits, as it does for an absent user. Each pong is a record, so the host need not store the ping, and no replay has changed.

The copy stays for one case: a ping that was on its way when a checkpoint was taken, which the next incarnation does not know. If that user has also left, the guest still times out. Storing the last ping of every WebSocket would end both, and needs a new field in the checkpoint.

**Test.** `the_host_answers_a_ping_once_for_a_user_whose_input_waits_unless_the_user_has`.
