# A release that exited with 0 could not be rolled back

**Found by** an independent review.

**How it showed.** New code returned from `main` on a user's first message. `rollback --rewind` said "0 up to date", and `rewind` said that the program had ended. A fork had the state, but under other URLs.

**Cause.** An exit with 0 was final in three places. Anchors were told that the program would never run again, rollouts did not see it, and its last records were dropped with its console. A rewind needs those, for the alarms that have fired and the numbers and keys that have been used.

**Fix.** While a program that has exited has a way back, its last lineage is a kept point too, and goes when the last way back does. A review replays that for the end. Anchors hear of such an exit as of a failure, which fences only that incarnation.
An anchor with no user waiting is told what it is told of a long sleeper, and so forgets the program as before.

Nothing says whether an exit was meant. So a plain `rollback` leaves the program alone, and `rollback --rewind` brings it back held. `rewind NAME` is the operator's own choice, and holds nothing.

| Option | Verdict |
|---|---|
| Count an exit soon after an upgrade as a failure | A job that finishes would show as failed, and its parent would be told so. |
| Keep recovery's history for the way back's day | With a release each day, nearly every exit would hold a part of its executor's log for a day. |
| Take the end from the index, as a fork does | That has neither firings nor keys, and a program without `[history]` has no index. |
| **Keep the end as a point** | Chosen. It is in the store alone. |

**Tests.** `a_program_that_has_exited_comes_back_held_by_a_rewinding_rollback_and_only_within_the_day`, and `programs_that_have_exited_since_their_upgrade_come_back_at_their_urls`. Neither was run without the fix. The review's script was: the old build gets no further than the fork.

**Cost.** A program that exits within a day of an upgrade keeps one more checkpoint in the store until that day is over, and every anchor gets one message about it.
