# Under `strict`, requests that followed each other shared a turn

**Found by** an independent review.

**How it showed.** A user sent each request after the last one's answer, and they were one turn. A rollback drops a last, unfinished turn whole, so it dropped an answered request with the fatal one.

**Cause.** A strict guest stops for a sync between its answer and its next wait. The answer leaves with that sync, so the next request is in the inbox when the guest blocks. The slice then ended as `Yielded`, and only `Blocked` finished a turn.
A pipelined guest could meet the same when a slice ended between the two.

**Fix.** A turn is finished when its guest has blocked with nothing open, whatever waits in the inbox. The first idea was to hold inputs back during that tail, with a bound. That was needless, since they are not admitted until the next slice anyway.

**Test.** `a_strict_programs_request_that_follows_an_answer_begins_a_turn_of_its_own`.

**Cost.** None. Only the live recorder decides on marks, so stored journals replay as they did.
