# A first resuming request by name gave up sooner than a standard one

**Found by** an independent review of the clients, by reading.

**How it showed.** While no leader can look a name up, a standard request waits for 30 s. With the controller and executors paused for 28 s, it got its answer, and a resuming one failed.

**Cause.** Nobody answered a new user's pings during the lookup, so it took each socket for lost. It also stayed in the queue of strangers, whose timeout is shorter than the lookup's.

**Fix.** Every socket that waits for its program gets pongs (`ingress/waiting.rs`), and leaves that queue once its credential has been checked. After 30 s a first request gets the 503 that a standard one gets.

**What was rejected.** Pongs alone would hold a request at an anchor that is cut off, which its silence used to make it leave. So such an anchor says `move`, and grants `withdraw`.
To say `move` at any anchor makes the next `open` a repeat, which a short window refuses. To withdraw a request unasked loses that of a page which has gone.

**Tests.** `a_first_request_by_name_waits_as_long_as_a_standard_one_and_gets_its_answer` and `a_first_request_by_name_can_be_withdrawn_from_an_anchor_that_is_cut_off`.

**Cost.** A request now stays at an anchor whose lookup hangs for a reason of its own, though executors reach it.
