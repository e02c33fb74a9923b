# A ping behind a large message got no pong

**How it showed.** With the executors paused, a user sent 3 MB and a ping, and got no answer.

**The cause.** The anchor read 2 MiB ahead of the program, and the ping lay behind that.

**The fix.** It reads a WebSocket up to 64 MiB ahead, now that those bytes [count against the program's share](departed-users-fill-an-anchor.md).

**Test.** `a_ping_behind_a_large_message_is_answered_while_the_program_is_away`.

**The cost.** A user who sends faster than the program reads is slowed later than before, and a replacement in place has more to copy.

**What cannot be fixed.** A ping's payload can be learnt only by reading all that comes before it, none of which may be dropped, and an anchor's memory is finite. So some limit stays, and is a known issue.
