# A failover turned away the users who had waited for it

**Found by** an independent review of the limits.

**How it showed.** Of 200 short requests in a stall of 3 s, 72 got a 503 the moment that the program was back. So did 72 of 200 at a long sleeper, with no fault.

**Cause.** The anchor announces all of them together, and the recorder admitted its whole inbox before the guest ran. The backlog holds 128.

**Fix.** While the backlog is full and the guest can run, new users' frames stay in the inbox, and all other input passes them. They are turned away once the guest blocks without accepting, or after 10 s, or once they have sent 64 MiB.
Only the order of admission changes, so old journals replay as before.

| Rejected on paper | |
|---|---|
| A larger backlog | Replays run through that number. |
| Stop at the first user who does not fit | An anchor sends every `Open` before any data. A server that takes one user at a time would block on the first, and a guest that never accepts would get no input at all. |
| Give up by the clock alone | While a capture waits for the guest's next call, no chunk may be made. So the 10 s end only at a call. |

**Cost.** A user beyond the backlog of a guest that only computes waits 10 s for its 503. A program still has 256 connections at most, so users beyond those are still turned away.

**Tests.** `a_burst_beyond_the_backlog_is_admitted_as_the_guest_accepts_it`, `a_guest_that_never_blocks_or_accepts_has_the_rest_of_a_burst_refused_in_the_end`.

**The first version served fewer users than before,** as the next review showed: 60 of 200, where each turn makes a call. It let users in as soon as the backlog had room, so they took the streams that those calls needed.
Holding the rest until the guest rests was wrong too: one with a job in the background never does, and a third of its users were refused after 10 s. They are now held only while half the streams are taken. The test is `the_rest_of_a_burst_takes_no_stream_that_the_first_users_turns_need`.
