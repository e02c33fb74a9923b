# A stop or a trap dropped output that had been written

**Found by** two independent reviews, of the clients and of the core.

**How it showed.** A resuming user got 1.18 of 3.07 MB that its program had written and closed before `stop`. A standard user got a 502 for a whole answer, if the program was stopped or trapped during a 2.5 s blip of its link.

**Cause.** Only an exit waited for its output. The other ends dropped the worker, which had the only copy of what lay beyond the anchor's window of 1 MiB, or had not crossed the link.

**Fix.** A worker parts before it ends. The guest runs no more. The worker sends all that anchors lack, attaches once more behind that, and waits up to 5 s for the answers of those that have unacknowledged output.
For a resuming user that goes beyond the window, which anchors take from format level 3 on. An exit with an error sends as much.

**What was rejected.** Waiting for the user, as after an exit with 0: `stop` and `rm` would last as long as the slowest reader. Waiting for acknowledgements: those are records, and a journal must end at its trap.

**What failed.** In the first version, a program could fall asleep while it parted, since it is idle then. The stop was kept in the state of a live program, and went with that, so `stop` never returned.
One seed of the simulation's 120 with resuming users found it. A program that is parting now neither sleeps nor finishes an upgrade.

The second version ended as soon as the frames were on a link that looked sound, so a link that broke a moment later, or had gone silent unnoticed, still lost them.
It also gave a stop half a second while a trap could be waiting to be reported, which would have deleted a failed program's state.
Waking a sleeper for its output was built and taken out again: its test showed that a sleeper wakes by itself as soon as its anchor says that it lacks any.

**Tests.** `what_was_on_its_way_when_a_stop_came_outlives_a_blip`, `a_stop_waits_for_no_link_unless_output_may_be_owed_there`, `a_stop_that_waits_for_a_link_holds_though_the_program_was_about_to_sleep`, `an_answer_that_was_written_whole_outlives_a_stop`, `a_program_that_is_ending_sends_all_that_a_user_is_owed_once_anchors_take_that`, `what_was_written_during_a_blip_outlives_a_stop`.

**Cost.** A stop or a trap of a program with open connections takes one more round trip to their anchors. While such a link is down, a stop and the news of a trap come up to 5 s later. After a longer cut, if the stop finds the program being restored, or if the user then loses its socket, the answer still ends in an error.
