# The promise check of 0.4.0

An independent review, with new seeds, release builds and every node a process of its own.
**Real processes gave no wrong answer and lost no data.** It found five bugs, four of them in the simulation:

| Bug | Found by | Now |
|---|---|---|
| [A move can drop a program's last good copy](#a-move-drops-the-last-good-copy) | Seed 2210011659 | Open |
| [A full disk drops a copy too early](#a-full-disk-trusts-a-checkpoint-that-is-not-named-yet) | Seeds 2210019608 and 2210044035 | Open |
| [An executor that is shutting down is no heir](#the-only-heir-is-shutting-down) | Seed 2210048495 | Open |
| [A failed program could not be removed](#a-failed-program-never-counted-as-ended) | Seed 2210023101 | Fixed |
| [0.3.0's programs could not get new limits or rules](#clusters-that-030-wrote) | The drill of an upgrade | Open |

Up to seven clusters shared eight cores with the simulation, at a load average of 100 to 320. Their disks were in memory. No time below is a benchmark.

## Storms

The recorder and its workloads are those of [the last checks](promise-check-with-holders.md#storms). Each storm had 14 to 24 programs, and most lasted 240 s.
The "drizzle" is the moves and killed workers that come about once a second. Other faults hit nodes, disks and quorums.

| Commit | Storms | Replicated | Power cuts | TLS | Failed | Faults | Of those, drizzle | Moves | Outputs | Effects | Worst stall |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 9ad2e0dd | 11 | 8 | 5 | 4 | 0 | 2,281 | 1,404 | 3,882 | 3,658,121 | 38,345 | 17.8 s |
| 9242497d | 11 | 4 | 6 | 4 | 0 | 3,052 | 1,746 | 5,012 | 3,449,129 | 34,557 | 21.6 s |
| 998e5f97 | 2 | 1 | 1 | 0 | 0 | 454 | 289 | 780 | 459,310 | 8,004 | 6.0 s |
| All | 24 | 13 | 12 | 8 | 0 | 5,787 | 3,439 | 9,674 | 7,566,560 | 80,906 | 21.6 s |

## The unexplained stalls are starvation

[The last check](promise-check-with-workspaces.md#storms) could not tell starvation from a lost wake-up. So the recorder now samples each thread of executors, workers, anchors and controllers
while a message has waited for over 1.2 s. It reads the thread's state, `wchan` and `schedstat`.

| Stall | Faults | Longest silence | What the samples showed |
|---|---|---|---|
| 17.8 s | None until its last 1.3 s | 0.4 s | In 18.8 s, that executor's busy workers ran for 131 to 261 ms each, and waited 7.7 to 12.2 s for a core. |
| 21.6 s | A storm, but the program stayed where it was | 2.3 s | In 21.5 s, they ran for 98 to 180 ms, and waited 11.4 to 15.8 s. |
| 3.7 s | None | 3.7 s | The guest's thread was blocked in `mremap`. Its capture's thread, at a niceness of 15, was runnable for 3,690 ms and ran for none. |

The first has the mark that had suggested a lost wake-up: it ended 0.13 s after a round of moves began. Yet messages were arriving all along, so it was a backlog.
The third looks like a priority inversion, in which the capture holds the process's lock on its memory map. The lock's holder was not traced.

The kernel shares cores by session here, as it would by cgroup. A session's share is split over its threads by weight, so a worker at a niceness of 10 gets little of it while the I/O thread, at -10, is runnable on another core.
Eight or ten busy loops on four cores, **each in a session of its own,** gave stalls of 3.8 and 6.5 s with no fault. The last check's loops had shared one session.

The two old stalls cannot be sampled any more, and not every new one was read. No niceness was changed: that needs a benchmark, and the cure is to give executors cores of their own.

## Partitions

Each round cuts a node or a rack off for up to 15 s, in network namespaces, while executors are killed and programs moved. **423 rounds held,** in 12 runs.
Of those rounds, 41 had TLS, 91 had embedded stores, and 46 had up to four cuts at once. The worst stall was 14.8 s.

Five runs went wrong by the check's own mistake. Their nodes, up to 17, shared one session with several other clusters, and so one share of the cores.

- Three never got to a fault, since the cluster did not come up or refused starts as overloaded.
- **Seed 220505 stalled for 34.5 s.** After the cut had healed, the metadata nodes stopped answering for over 20 s, and wakes took a hundred times as long as before. No fault had hit them.
- **Seed 220506 was not green after 200 s,** because three executors were overloaded.

From then on each node had a session of its own, as under `up`. No limit was changed. Both seeds were played once more, at 9242497d, and held.

## The simulation

**52,400 new seeds ran, and 5 failed:** 16,000 ran at 9ad2e0dd, 9,200 at 9e0a2065 and 27,200 at 4f91470e.
About half drew their own scenario. The rest were `LongSleeps`, `Changes`, `ChangesAmidDamage`, `Resuming`, `ResumingAnswers`, `Replacements`, `LostHolders` and 400 of `Sustained(EarlyCorruption)`.
The command did not know the name `ResumingAnswers`, so that had never had fresh seeds.

A seed now takes 0.4 s of CPU on a busy machine. A release build saved only a seventh of that, and its profile is flat. A seed repeats only at its own commit.

### A move drops the last good copy

Seed 2210011659, at 9ad2e0dd. The store corrupted a new layer just after it had been read back. No disk had a copy, so the guest's memory was the last one. Its executor noticed, and began a whole new checkpoint.
43 ms later came a `migrate`, and `Release` dropped the worker before that was stored. The program then waited for good, which breaks promise 10.

It needs holders whose caches are off or full, damage in the store, and a move before the repair. 400 more seeds of that scenario did not show it.

Holding the release back is not enough, since the leader drops a checkpoint that is reported while a replica is being prepared. The owner must be able to refuse a release, and the leader must then call the move off. That was too large a change for the last hour.

### A full disk trusts a checkpoint that is not named yet

Seeds 2210019608 at 9e0a2065, and 2210044035 at 4f91470e. The store lost a program's checkpoint, and its owner stored a whole new one. Before the leader had saved that, a holder's disk filled.
The holder checked the new checkpoint in the store, and dropped its chain. So the only good copy was one that the metadata did not name. Nothing was lost by then, but a crash of both owner and leader would have stranded the program.

`give_way` should also check the checkpoint that was last saved. Holders that are fed are not told which that is.

### The only heir is shutting down

Seed 2210048495, at 4f91470e. One of two executors got SIGTERM, and moved its program to the other, whose rack was lost 22 ms later. The first neither took the program back nor left, so it did not restart either, and a user waited for over 30 s.
By reading, it waits for another copy to be checked, until `--leave-within-s` has passed. The seed ends at the breach, so the recovery was not seen.

### A failed program never counted as ended

Seed 2210023101 of `LongSleeps`, at 9e0a2065. A program failed, an executor died, and so did the leader. `stop` then waited for good.

A controller that reads a record leaves out standbys that are dead. It did not save that change, and a program counts as ended only once its record is saved. A failed program with no checkpoint gets no new standby, so nothing else saved it.
Now the new leader does. `a_failed_program_can_be_removed_though_its_saved_record_names_a_standby_that_has_died` is the test.

## Promises A to E

A new checker ran one guest in Go, Python and TypeScript, through `driftwood-client`. Anchors were killed, paused, drained and replaced, two of three at once. Executors were killed, paused and emptied, and other nodes killed and paused.
Programs were moved, upgraded, forked and put away throughout. The model cut its streams at any byte, and went on wrongly or not at all after 9% of the cuts.

5 runs, embedded and replicated, had 316 faults, 412 moves, 119 upgrades and 103 forks. **All held.**

| Promise | What was checked |
|---|---|
| A | 23,725 messages and requests were each handled once, and in order. WebSockets resumed 67 times. |
| B | 627 answers were whole, through 542 follow-ups. 51 ended in an error, each after the provider's own fault and with a true prefix. |
| C | 237 names each had one program, though nine first requests raced. 9,781 requests with a wrong, expired or revoked ticket or JWT were refused, and 1,335 with such a token. |
| D | After each of 23,047 changes, the files agreed with the heap, and a random range with the client's copy. So did all of each fork's files. |
| E | 1,634 alarms fired once and not early, or not at all if they had been deleted. A schedule fired 992 times. |

In the first two runs, answers took up to 32 s. The model paced each event by a timer in a process that was itself starved. Once it paced by the clock, in a session of its own, the longest took 11 s.
A client that stays away for longer than its window was not tried.

## Python and TypeScript

The lab's `chaos` ran six harnesses for 150 s, and `audit.py` judged its record too.

| Commit | Language | Seed | Faults | Longest stall, by the audit | Result |
|---|---|---|---|---|---|
| 9ad2e0dd | TypeScript | 225102 | 68 | 17.4 s | held |
| 9ad2e0dd | Python | 225101 | 64 | 16.8 s | **failed:** a turn was 30 s overdue |
| 9242497d | Python | 225101 again, on less crowded cores | 78 | 5.9 s | held |

In the failed run, three executors restarted on corrupted disks within five seconds, while the fourth was drained. The heir refused its machine code and took 6.5 s to fetch, and was then corrupted again. So the user met gaps of 17 and 16 s in a row.
Neither is over 30 s from its fault, but the lab counts their sum. The lab then stopped that user, which is why the audit missed its last acknowledgements.

## Clusters that 0.3.0 wrote

This is [the earlier drill](promise-check-with-holders.md#clusters-that-030-wrote), now with 45 programs: 15 each in Go, Python and TypeScript. 0.3.0's own tools built them, and its own plug-ins ran in its stores.
Each language had programs that were awake, asleep, failed, stopped and forked, when every process got `kill -9`.

| Commit | Cluster | Result |
|---|---|---|
| 9ad2e0dd | embedded | Every answer was right, until `upgrade` was refused |
| 9ad2e0dd | replicated, cold | held, 740 answers |
| 9ad2e0dd | embedded, cold | held, 702 answers |
| 998e5f97 | replicated | held, 655 answers |
| 998e5f97 | embedded | held, 603 answers |

**The refusal was a bug.** The same Wasm, deployed again with more `memory`, is prepared at level 2 and so is another module. `upgrade` took it for new code, and a program with no handler for its state could never get new limits or egress rules.

## Reproductions of earlier bugs

All 133 scripts were run, nearly all at 9ad2e0dd, with those about security and guests. 123 held at once. The rest:

| Scripts | What happened | Then |
|---|---|---|
| `power_cut_needs_every_journal_and_metadata_node` | **Broken** | It is a [known issue](../docs/known-issues.md). |
| `python_numpy_integers_wrap_silently` | No verdict | NumPy raises `OverflowError`, as intended. |
| Two about the store's layers | No verdict, [as last time](promise-check-with-workspaces.md#reproductions-of-earlier-bugs) | Their adapted copies held. |
| `briefly_cut_off_anchor_resets_its_users` | **Broken:** not green, since every executor was overloaded. Its nodes shared one session, as above. | It held with a session for each node. |
| Five more about partitions | No verdict. For the same reason, they never got to their faults. | They held likewise. |

## Not covered

- Promise F, about backups.
- Most of this ran before the last changes to failover and merging. Only two storms, two drills and one run of promises A to E, at 998e5f97 with the fix above, include them. No partition or fresh seed does.
- Large heaps, more than 45 programs, zones, five journal copies, S3, skewed clocks and real disks.

## Since then

`upgrade --keep-code` now gives a program that 0.3.0 started new limits and rules alone. It has a unit test, and the drill was not repeated with it.
