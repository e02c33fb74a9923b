# `connect < file` dropped its pong, and took a cut for a success

**Found by** an independent review of the clients.

**How it showed.** A program on Python's `websockets` got 11,157 of 25,000 lines, and closed with "keepalive ping timeout". And `connect` exited with 0 if the connection ended without a Close frame, even in the middle of a message.

**Cause.** Pongs shared a queue of 16 frames with the input, which kept it full, and were dropped if it had no room. The end of the bytes counted as a close.

**Fix.** The latest pong has a place of its own, and goes before the lines that wait. Only a Close is a good end.

**What was rejected.** To wait for room in the queue stops the reading. A program that echoes then blocks on its write, and neither side goes on.

**Tests.** `a_pong_goes_before_the_input_that_waits` and `an_end_without_a_close_is_an_error`.

**Cost.** `connect` exits with 1 if its program exits without closing the WebSocket. A pong still follows the input that has already left, as on any socket.
