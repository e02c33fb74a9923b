# Failing over a slow executor

2027-01-08

## The problem

An independent review held one executor to a quarter of a core, and its users stalled for 3.9 s with nothing dead. Shedding needs 5 s of evidence, moves a tenth at a time, and each move needs the slow machine's CPU.

That case is on an edge. On cores that nothing else used, an executor of the rig needs only about a quarter of a core, and the old build's worst stall was 0.39 s. So the rig has `slow:N` too.

## Which signal

| Signal | Why not, or why |
|---|---|
| How late workers answer | A guest that computes raises it, and so does the rush after a failover: each verdict would argue for the next. |
| Commit latency | That is the journal's. |
| Missing heartbeats | A lossy network looks the same. |
| The kernel's stolen time, or a cgroup's counters | Each sees one cause, and on some machines only. |
| **How late the heartbeat's thread runs** | It goes ahead of every guest, waits for no store, and wakes 40 times a second anyway. A quota, a hypervisor and swapping all show. |

Only the last was built. It replaced stolen time for shedding too, with the same thresholds. That is a judgement: this machine has no stolen time to compare with, and pauses of under 2 ms do not show.

## The rule

A third of the time is forgiven, no pause counts for over 100 ms, and the rest adds up to `--evict-after-ms`. An executor that runs for 25 ms in 100 gets there in 0.6 s.
Using the operator's timeout needs no new setting, and keeps patient clusters calm.

| Storm | What prevents it |
|---|---|
| All are slow | Most others must be well, and have the memory. |
| All were slow, and one is last to recover | Its pauses must still go on. |
| A guest uses up every quota | No verdict on an executor with a program that was shed within ten minutes. So there is one eviction, and then only shedding. |
| It rejoins, looks well, and is refilled | Its name is avoided for ten minutes, doubling. After that it is filled one program at a time, and no further once it lags. |
| The store is down | Then every running program needs a ready standby. |

A new leader forgets the names. An executor that is merely crowded out by its own guests, or by neighbours of lower priority than its heartbeat, is not slow by this rule, so shedding stays.
Races stay too: they are for one restore that hangs, on a machine that may be fast.

The same figure cured [the eviction of overloaded executors](bugs/overloaded-executor-is-evicted.md). The stalls are in [the rig's results](the-worst-stall.md).
