# A busy guest's request came after its timeout

**Found by** an independent review.

**How it showed.** A Go program posted with a timeout of 1 s to a server that was down, while another goroutine computed. It reported the timeout, and the payment arrived 2 s later.

**Cause.** A request counted as given up only if the whole guest had blocked on its connection. A guest with other work polls without blocking, so its timeout looked like a request that was written and closed at once.

**Fix.** Any read or poll that finds no answer counts. A request that was given up is now logged if it may not have arrived. [The rule](../what-a-closed-request-is-owed.md) has the options.

**Tests.** `a_guest_that_looks_for_its_answer_without_blocking_gives_its_request_up_and_that_is_logged`, and `in_go_each_arrives_or_is_logged_and_none_is_sent_after_its_timeout` with its twins in Python and TypeScript.

**Cost.** A guest that polls between its write and its close gets one try.
