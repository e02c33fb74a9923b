# A start failed on a moment's lag

**Found by** an independent review of the operator's tools. Our own tests had met it first, and had been taught to repeat the command, so they no longer saw what users got.

**How it showed.** On an empty cluster whose executors were paused twenty times for 0.14 s, 13 of 20 starts failed with "add executors". So did 10 of 10 just after an outage of the metadata.

**Cause.** A start takes only an executor in good order, and any other answer was a final 429.

**Fix.** `Executor::may_soon_be_good` says whether an obstacle is one that passes. Lag, silence and a lost metadata store are, until the executor has been unfit for 4 minutes. Full memory is for 15 s, since it
counts programs that have not been measured yet. A cordon, a drain, a full disk and a lasting cut are not. While any executor may soon be good, a start, a fork or a child is `pending`.
The API tries again by itself for 20 s, so `curl` waits too, and the command line goes on after that. Those tries are not in the audit log.

The lab and the scripts' support no longer repeat a command.

| Rejected on paper | |
|---|---|
| Start the program on a lagging executor | That removes the only brake on a burst of starts, which running programs would pay for. |
| Have the command line repeat a 429 | It would wait on a quota too, and do nothing for `curl` or for children. |
| Keep the start in the leader until it can be placed | It could be carried out after its caller had left. |

**Cost.** On a cluster that has just run out of CPU, a start waits up to 4 minutes for its refusal. After that it is refused at once. A new leader counts those times afresh.

**Tests.** `a_start_or_a_fork_waits_out_lag_and_a_lost_metadata_store_unless_that_has_lasted`, `a_start_does_not_wait_for_an_executor_that_is_cordoned`.
Two older tests expected the refusal after 0.1 s and 1 s of overload, and now expect it after 15 s.
