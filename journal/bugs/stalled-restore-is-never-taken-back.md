# A restore or a wake that made no progress was waited for without end

**How it showed.** A sleeper on an executor whose disk hung never woke, and `status` was green. A program that failed over to an executor whose zygote had been
paused as it started stayed `recovering`, while a third executor was idle.

**Cause.** An executor counted as well if its heartbeats came and its log grew. Nobody asked whether its restores were getting anywhere.

**Fix.** One rule, for any cause. A restore makes progress whenever one of its steps ends, or while it waits for its worker, which has a watchdog of its own.
After 8 s without, the executor says what it waits for, and `status` shows that. The leader then has another executor build a replica, and moves the program only
if that is ready first. If the replica stalls too, the next executor tries.

We did not simply take the program back. One download or one compilation can be long and healthy, and in an outage of a store every executor waits alike.
A restore that is begun again at each timeout never ends, as [happened once](../forty-thousand-programs.md). In a race the owner loses nothing until somebody has done better.

The two causes are dealt with as well, so that each program need not find them out for itself. A zygote is watched from its start, like a worker. An executor whose disk
leaves a short call unanswered for 10 s says so, and is emptied like one that is cut off. Two calls to that disk no longer block the tasks that follow the leader's orders.

**Tests.** `a_wake_or_a_restore_that_stalls_says_what_it_waits_for_and_can_be_taken_back`, `a_stalled_restore_is_a_problem_and_goes_to_an_executor_that_can_finish_it`,
`a_restore_that_would_stall_anywhere_is_never_begun_again_and_its_rivals_ever_more_rarely`, `a_restore_may_take_any_time_while_its_steps_end_or_its_worker_is_busy`,
`a_zygote_that_is_stopped_as_it_starts_is_not_waited_for`, and in the simulation `programs_leave_an_executor_whose_disk_hangs`.

**Cost.** A stalled restore is done twice, by at most two races on each executor at a time. Executors ask their disk for its free space once a second.
Level 1 gains a status, a report, a field of the vitals, and an ending in programs' records.
