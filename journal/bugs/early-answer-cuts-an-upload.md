# An early answer cut an upload short

**How it showed.** A server answered 202 as soon as it had a request's head, and went on reading. The guest read 202, and the server got 3.9 of 20 MB.

**The cause.** The effect ended with its answer, and whatever had not been written was dropped.

**The fix.** If a server accepts a request before its machine has acknowledged all of it, the bytes that complete the answer are held until it has. If the upload fails, or the server takes
nothing for 10 s, the answer breaks. An independent review found that the first version waited for such a server without end. If the guest is content with the status and closes, the upload goes on for the minute that any abandoned request gets. A refusal, from 300 up, still comes at once.
The review also found that a reset which came together with the answer made the send queue look empty, so that 7 cut uploads in 40 still looked whole. What a reset has thrown away now counts as undelivered.

**Tests.** `a_cut_upload_does_not_look_whole_if_the_reset_comes_with_the_answer`, `a_server_that_accepts_a_request_is_waited_for_while_it_reads_and_no_longer`,
`a_server_that_accepts_a_request_before_reading_it_gets_all_of_it` and `an_answer_is_never_whole_if_a_reset_has_cut_it_or_the_request_that_it_accepted`.

**The cost.** A server that answers 200 to a request of some hundred kilobytes or more, and never reads it, gives the guest an error: at once if it closes, and otherwise
after 10 to 20 s. A native client would read the 200 if its kernel had taken the request. Each effect makes one more system call; not measured. The state that an anchor hands over has changed.
