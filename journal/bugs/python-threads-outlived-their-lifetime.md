# A threaded Python program outlived its `[lifetime]`

**Found by** an independent review.

**How it showed.** A server with a thread for each request, and no timer, was never removed once a handler had waited for anything. It was woken once a day.

**Cause.** The scheduler of threads cut every wait into steps of a day, so that the timeout could not overflow. It did that to a wait with no deadline too, and the host saw a real timer.

**Fix.** With no deadline, the scheduler polls with no timeout. A program gets this when it is built again.

**Test.** `threads_that_wait_with_no_deadline_set_no_timer`.
