# A stop did not follow its program

**Found by** independent reviews of [the parting of a program](stop-dropped-written-output.md).

**How it showed.** A user got an error for an answer that had been written whole, if `stop` came during a failover or a move. So it did after a stop or a trap while the anchor was out of reach for over 5 s.

**Cause.** Only a live worker has the output that anchors lack. The leader ended a stopped program that had no owner, an executor ended one that it was still rebuilding, and a worker waited less long for a link than the cluster bears.

**Fix.** A stop ends a program only where that can send its output. The leader gives it another owner if a living anchor may have dealt with it (`controller/src/cluster/stopping.rs`), and moves it if its owner alone lacks that anchor.
An executor finishes the restore first, and wakes a sleeper whose anchor has not vouched for its output. A worker waits 17 s for a link.

**Rejected on paper.** Waiting without a limit: `stop` is also how an operator gives up on a program that cannot be rebuilt. One limit for links and uploads: any guest that floods a slow server would delay its stop by 17 s.

**What failed.** The first version waited 30 s for a restore. An older test holds the stop of a slow replay to 10 s, so it now waits only until a restore would count as stalled.
It also waited 36 s for a link, until a silent anchor would have been declared dead. Two scenarios of the simulation then had users who stalled for over 30 s.

**Tests.** `what_was_written_during_a_long_cut_outlives_a_stop`, `what_was_written_before_a_move_outlives_a_stop_in_the_middle_of_it`, `a_stop_ends_though_the_anchor_never_comes_back`,
`a_stop_follows_a_program_through_a_failover_if_an_anchor_may_lack_its_output`, `a_program_that_is_being_stopped_moves_to_an_executor_that_reaches_its_users`.

**Cost.** A stop waits up to 8 s for a restore, and a stop or the news of a trap up to 17 s for a link.

## A rebuilt guest ran on

An independent review of this fix found that a stopped guest could run again. The leader sent the stop after the assignment, and the executor told its worker to part after telling it to go live.
Both now come first. The leader repeats the stop after the assignment, since 0.4.0's executors ignore an early one.
Tests: `a_program_that_is_rebuilt_only_to_be_stopped_sends_its_output_and_runs_no_more`, `a_rebuilt_worker_hears_of_a_stop_before_it_goes_live`.

The separate limit of 5 s for uploads is gone. An anchor takes a request whole whether or not its server reads, so that limit could only cut a slow link. No test has shown it doing so.

## What is left

If no executor can take the program, two in a row give it up, or its restore takes over 8 s, it ends without its output. So it does if no executor reaches the anchor for 17 s. A longer wait would need the connections at other anchors to be closed first. Those 17 s also pass while the journal or the metadata is out. The 8 s cannot grow while `stop` is held to 10 s for a slow replay.
