# The new rescue still lacked inputs that had been answered

**Found by** an independent review of [rescuing by turns](../rescuing-by-turns.md). The first, third and fourth case came with that design.

| The failed program | Its rescue | Cause |
|---|---|---|
| Confirmed 30 messages to a queue's server. Another came after the fatal one. | Had 1 of 30 | The survey kept only the first and the last of a run of pieces, and the last was too late. |
| Got five of those in one piece with the fatal one | Had 25 of 30 | Only users' input can be cut. |
| Answered a turn, and failed seconds later in a job of 40 calls | Lacked the turn | After the latest 32 moments, the search jumped to before the turn. |
| Answered three turns beside a harmless computation, and took 8 s to fail | Lacked all three | A rehearsal that ran out of time counted as a failure. |
| Answered a turn half a second before a fatal timer | Lacked the turn | A failure within a second counted as the turn's doing. |

**The common cause.** The rule followed only from the way in which the search went, so each bound and each guess in the search could break it.

**Fix.** The survey notes which inputs were answered, and where it has dropped pieces. The search proposes a moment, and `lacks_harmless_input` decides.
An answered input may be left out only if the program is seen to fail with the first input that is left out, and not to fail without it. An answered piece from a raw connection is never taken for that first input.

The search also finds more. It has the latest 256 pieces of a run, and looks for the last sound one by halves. It tries the first and the last moments between turns too.
A rehearsal that runs out of time has outlived the failure if it has computed for one and a half times as long. Otherwise it is undecided, which proves nothing.

**Not built.** A server's piece could be cut, by a search over its bytes. But the longest harmless part ends inside the fatal message, and Go's `bufio.Scanner` hands that out as a line when the fork's connection breaks.

**Tests.** `a_rescue_has_every_message_that_was_confirmed_to_a_server_or_is_refused` and `a_rescue_has_the_turn_before_a_fatal_job_of_many_calls`.

**Cost.** The second and the fifth case are refused, and so is the fourth on a busy machine. So is a program that confirms the fatal message before it fails, and possibly one whose background job fails in a dialogue with a database, which looks like a queue.
A rescue that leaves out an answered input takes up to two more rehearsals, of at most 20 s and 90 s.
