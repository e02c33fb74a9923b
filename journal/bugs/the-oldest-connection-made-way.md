# A user who had just left made way before answers that nobody would fetch

**Found by** an independent review of the clients, as a lead from reading.

**How it showed.** In a test of the host, a program had about 220 finished requests whose users had gone. An older connection then lost its socket, and the next user who came ended it.

**Cause.** A host that is nearly full gives one absent user up for each newcomer. It took the oldest connection, and a WebSocket is older than any request.

**Fix.** It takes the user who has been absent for longest (`streams/resumables.rs`). The choice is replayed, so it changes with the record that format level 3 begins with, `OutgoingApart`.

**Rejected on paper.** Taking finished requests first would drop an answer whose user is about to be back, for a WebSocket that was left a minute ago.

**Test.** `a_user_who_has_just_left_outlasts_answers_that_nobody_has_fetched`, which also holds the old choice below level 3.

**Cost.** The fix waits for `raise-format`.
