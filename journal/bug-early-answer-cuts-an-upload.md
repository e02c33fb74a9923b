# An early answer cut an upload short

**How it showed.** A server answered 202 as soon as it had a request's head, and went on reading. The guest read 202, and the server got 3.9 of 20 MB.

**The cause.** The effect ended with its answer, and whatever had not been written was dropped.

**The fix.** If a server accepts a request before its machine has acknowledged all of it, the bytes that complete the answer are held until it has. If the upload fails, the answer
breaks. If the guest is content with the status and closes, the upload goes on for the minute that any abandoned request gets. A refusal, from 300 up, still comes at once.

**Tests.** `a_server_that_accepts_a_request_before_reading_it_gets_all_of_it` and `an_answer_is_never_whole_if_a_reset_has_cut_it_or_the_request_that_it_accepted`.

**The cost.** A server that answers 200 to a large request and then never reads it keeps the guest waiting, as it would a native client that blocks in its write. One that closes instead gives
the guest an error. Each effect makes one more system call; not measured. The state that an anchor hands over has changed.
