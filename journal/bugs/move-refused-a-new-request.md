# A new request was refused after an outage that was longer than its window

**Found by** an independent review of the changes to resuming, before they were released.

**How it showed.** With a window of 10 s, no executor reached any anchor for 27 s. A request that was made meanwhile got a 409, though it had never been delivered.

**Cause.** Two fixes met. An anchor that is cut off tells its users to move, and a repeated request that is older than the window begins nothing. Moving made a first request a repeat.

**Fix.** Before it moves, the JavaScript client asks to withdraw its request. An anchor that is cut off, and has told no program of it, agrees. The client then begins anew.

**What was rejected.** Not advising new users to move leaves them at the one anchor that is cut off. If such anchors refused those who move, a user would get through just as the outage ends, and its repeat would race with its first request.

**Tests.** `a_request_is_withdrawn_only_while_no_program_has_heard_of_it`, and a case in `the_client_follows_the_protocol_over_scripted_sockets`.

**Cost.** Two messages, which older clients and anchors ignore. A request that is not withdrawn moves a second later. A client that moves without asking, as `driftwood connect` does, can still get the 409.
