# Verdicts: loosened tests, and failures that were seen once

## Tests that had been loosened

| Failure | Verdict | Reason |
|---|---|---|
| The simulation excuses a stall by any fault anywhere | Fixed | [It now asks whom the fault concerns](../bugs/the-simulation-excused-too-many-stalls.md) |
| The case of a leaving executor whose only heir dies hangs on one seed | Fixed | [It has a test in the leader's rig](../bugs/a-leaving-executor-took-no-program-back.md) |
| Scripts repeat `migrate` until it passes | Fixed | They repeat it only if an executor's boot has changed meanwhile, or the destination was starved. They still wait while a program is between executors, as it is in every move |
| Checks of green ignore overloaded and suspect nodes | Fixed | They go on to wait for true green. A test of its own has `up` wait for a silent node, and name it |
| No test has all executors die under a leader that is held up | Fixed | One does. `status` names them all, and any one that returns takes over. `ps` may name the old owner until then, since nothing shows that it is dead |
| The test of a bad page passes if no live worker meets one | Fixed | "Demand that a live worker meets the bad page" kept the Go harness awake. In 4 runs of 16 under load its restore still met the damage, probably in replaying the rest of the heap's making, and rightly fell back. So that was undone. The test now has a guest of a few lines, which makes its heap before any checkpoint can be taken, and reads it only for a user. It must grow that heap, since initial memory is loaded at once. A live worker met the page in 24 runs of 24 under load. The old test stays, for sleepers |
| The test of a long sleeper's key restarts all executors | Fixed | The checkpoint must leave the old key first. Idle logs take six minutes, so the simulation checks those |
| An executor has up to 18 first standbys, and had 12 | Not a bug | What bounds a failover is each heir's share, which the test still holds to 3 of 36. The 12 is how far the placer searches |
| A hung disk has four checks under way, and had two | Not a bug | No promise names a number. Four is `CHECKS_PER_EXECUTOR_MAX`, and the test allows no more |

## Tests that failed now and then

| Failure | Verdict | Reason |
|---|---|---|
| Four tests of the shipped detector fail if nodes are frozen for 0.6 s | Explained, and not run again | Silence for 250 ms [evicts by design](../failure-detection.md#what-it-costs). They are unchanged, and rely on their own cores. That such evictions cost no answer is what `interface/as_shipped.rs` checks |
| The test of a metadata node's old disk fails if two JVMs take over 30 s to start | Fixed | The test was wrong: it counted time with no quorum. The 30 s now count from the nodes' return, and pings are checked throughout |
| A deploy in the chat page's test took over 300 s | Explained, by reading | The limit that ends first is the lab's, for any command. A call itself has no timeout. But the client's 300 s for a pending command included the compilation, so such a deploy could then fail while executors load the module. That is [fixed](../bugs/compiling-used-up-a-deploys-patience.md) |
| A sleeper did not learn of its anchor's death | Explained, by reading | The test kills the anchor at which its user starts, and a user whose handshake timed out used to move on. A user no longer does |
| A journal node never opened its port | Open | See below |

## Seen once

None of these has logs left, and none was reproduced. This time they were only read against the code, and against the simulation with its stricter check. That rules out a lost wake-up in the paths that it reaches, and says nothing of a lack of CPU.

| Failure | Verdict | Reason |
|---|---|---|
| Python's chaos had a turn 30 s overdue | Explained | [Gaps of 17 and 16 s](../promise-check-for-0.4.0.md), after two faults of its own heir. The promise counts from each fault, and the lab counts their sum |
| Two runs of partitions were not green in time | Explained | `status` said that executors were overloaded, and they were |
| Metadata nodes with no fault were silent for over 20 s, and a user stalled for 34.5 s | Open | Time with no quorum does not count, but why they were silent was never shown. Up to 17 nodes had one session's share of the cores |
| A user waited for over 30 s after a move to a starved machine | Open | It needs the full rack, which was not run again |
| Chaos twice ended programs for want of a good copy | Explained in part | No program is ended for that any more, and [bugs that dropped a last copy](../bugs/the-last-good-copy-was-dropped.md) have been fixed since. Which one struck is not known |
| Live programs stalled for 10 to 16 s with no fault | Open | Later stalls with the same marks were [starvation](../promise-check-for-0.4.0.md#the-unexplained-stalls-are-starvation). The simulation now fails any turn of over 10 s with no fault, and has none |
| A benchmark and two seeds failed, and their reports were lost | Open | Nothing is left to examine |
| Users waited for over 30 s in `dirty-heaps`, and in a surge | Open | [A part of the surge's cause](../bugs/overloaded-executor-is-evicted.md) is fixed. Neither was run again |
| Two journal nodes never listened | Open | "starting BookKeeper" is logged after the last wait for the metadata, so the first was past that. About 500 further starts did not show it |
| An executor vanished with nothing in any log | Explained, not proved | [The lab signalled dead nodes' pids](../bugs/the-first-list.md), which it no longer does |
| One effect in 9,843 reached the model twice, with one key | Not a bug | Promise 7 allows that. Who broke the connection is not known |
| Healthy executors were evicted on loaded machines | Explained in part | 250 ms without a core is enough. What held each up was not traced |
| With 300 executors, a loss stalled for 9 s, and a zone's loss had not settled in 105 s | Open | Later runs at that size took 1.2 to 1.4 s. It was not run again |
| `status` took 109 s to turn green, bystanders stalled for 5.7 s, and a log took 5 s to make | Open | None is beyond what is promised, and none has a known cause |
| Saving a heap took over three times its size | Explained | With a slow disk, [a third copy is in memory](../review-of-the-event-path.md) |
