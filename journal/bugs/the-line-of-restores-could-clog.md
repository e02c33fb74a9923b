# The line of restores could clog

**Found by** an independent review of [the pacing of restores](../pacing-restores.md), within the hour. No release had it.

| How it showed | Cause | Fix |
|---|---|---|
| An executor came back too small for 130 programs. Eight programs of 1 MiB then got no executor in 45 s, beside an empty one. | The leader passes over 16 programs in a tick, and each came back to its old place after 200 ms. So about 80 that fit nowhere took every turn. | After three turns in vain, a program goes to the back. |
| All executors died, the store went out, and one came back with its disk. The users of 18 sleepers whose files it had were unanswered after 40 s. | Restores that waited for the store used up its turns, and the one more in 4 s went to another that hung. | While an executor lacks the store, a program whose files it has needs no turn there. |

Both had been thought of while the line was designed, and taken for rare. The bound on programs that are passed over was even known to reach only 80 deep.

The same review read that a replica which had won a race in a failover was doubted like an unfinished move's, so that the program could go to a standby that had stalled. Only a move's is doubted now.

**Tests.** `hundreds_of_programs_that_fit_nowhere_keep_no_small_one_waiting`, `restores_that_wait_for_the_store_hold_up_no_program_whose_files_are_at_hand` and `a_rival_that_is_no_standby_gets_the_victim_that_it_has_won`.

## Sent back for good

A second review read that a program which had gone to the back stayed behind every sleeper, even if a user waited for it. Being asked for now ranks first, so such a program goes only to the back of those that are asked for. By itself, that would let hundreds of them that fit nowhere take every turn again. So while the head of the line has been sent back, and the tick has passed over eight programs, the turn goes to the first that nobody has asked for.

**Test.** `a_program_that_was_sent_back_goes_first_if_it_is_asked_for`.

**Cost.** Among many programs that are asked for and fit nowhere, one that does fit can see a sleeper go first for every eight of them.

## Asked for, for good

In that review, users waited 82 to 109 s after a shortage of memory, much of it beside executors with room. A build from before anything was sent back did so too, so this is not the cure. The cure was [to stop nothing for memory](waking-sleepers-overfilled-memory.md).

Nearly all programs there counted as asked for, since the mark stayed when the user had gone. It now lapses 10 s after an anchor last asked. An anchor still asks for a request whose sender has closed its side, because it cannot tell that from one who waits for the answer.

**Test.** `programs_whose_users_have_gone_no_longer_go_before_one_whose_user_waits`.
