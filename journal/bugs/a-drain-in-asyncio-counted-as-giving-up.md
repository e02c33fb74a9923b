# Python's write, drain and close counted as giving up

**Found by** an independent review of [the fix for requests that came after their timeouts](a-busy-guests-request-came-after-its-timeout.md), which had caused it.

**How it showed.** A program wrote five requests of 200 KB on one connection with asyncio, drained each, and closed. One arrived, and the rest were logged as not sent. Requests of 70 KB all arrived, and so did all of them under 0.5.0.

**Cause.** Any poll that finds no answer now counts as a look. asyncio always has a reader on its socket. If a write is not taken whole, the loop sends the rest, and goes round once more before it resumes the writer. So whether a request was given up depended on its size.

**Fix.** After a component has polled for room in the middle of a request, its next poll that does not block is no look (`Host::excuse_round_after_flush`). Only the live recorder's choice changes, so journals replay as before.

**A wrong turn.** The first draft let the poll for room use up its own excuse, since that poll also asks for the answer.

**Not chosen.** Giving pipelined requests one try each after a give-up, which would send a request after its timeout.

**Test.** `the_round_of_the_event_loop_after_a_drain_drops_no_request`.

**Cost.** A component that writes a large request, looks exactly once and then computes through its whole timeout counts as having closed at once. The excuse is not saved, so a failover in that one round makes it a give-up, which is logged.
