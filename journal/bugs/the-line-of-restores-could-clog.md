# The line of restores could clog

**Found by** an independent review of [the pacing of restores](../pacing-restores.md), within the hour. No release had it.

| How it showed | Cause | Fix |
|---|---|---|
| An executor came back too small for 130 programs. Eight programs of 1 MiB then got no executor in 45 s, beside an empty one. | The leader passes over 16 programs in a tick, and each came back to its old place after 200 ms. So about 80 that fit nowhere took every turn. | After three turns in vain, a program goes to the back. |
| All executors died, the store went out, and one came back with its disk. The users of 18 sleepers whose files it had were unanswered after 40 s. | Restores that waited for the store used up its turns, and the one more in 4 s went to another that hung. | While an executor lacks the store, a program whose files it has needs no turn there. |

Both had been thought of while the line was designed, and taken for rare. The bound on programs that are passed over was even known to reach only 80 deep.

The same review read that a replica which had won a race in a failover was doubted like an unfinished move's, so that the program could go to a standby that had stalled. Only a move's is doubted now.

**Tests.** `hundreds_of_programs_that_fit_nowhere_keep_no_small_one_waiting`, `restores_that_wait_for_the_store_hold_up_no_program_whose_files_are_at_hand` and `a_rival_that_is_no_standby_gets_the_victim_that_it_has_won`.

**Cost.** A program that has gone to the back stays behind sleepers when room comes, even if a user waits for it.
