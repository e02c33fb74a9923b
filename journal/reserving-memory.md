# Reserving memory

2027-01-10

## The problem

Admission counted cores, and let memory run over. [Four wakes a second overfilled small executors](bugs/waking-sleepers-overfilled-memory.md), and the leader then stopped the largest programs, which were those in use.
The customer has far more sleepers than fit, so that is its ordinary day.

Two things make memory harder than cores. A guest loads its pages as it touches them, so the kernel's count shows a wake late. And a guest's size says little of what it takes, since cold pages leave and a Python guest shares most of its heap.

## The rules

They are one state machine on each executor, `admission/lodging`. It goes by the kernel's count, plus the whole memory of each guest that the count cannot show yet.

| | |
|---|---|
| **Every wake, start and restore claims its memory before its worker starts.** | A sleeper's size is that of its heap in its last capture, [without its files](bugs/a-sleeper-claimed-its-whole-workspace.md). A program with no checkpoint is taken to be like its app's last start there. |
| **A reservation lasts** until the guest has rested for 100 ms or has run for 2 s, and a measurement has begun after that. | From 40% on, memory is measured up to ten times a second, within 2% of a core. |
| **Claims may fill 80%,** or 90% if they are few, or of an app that has under its share. | From 80% the leader takes an executor for overloaded, and from 85% it moves programs in use. A storm must not cause either. |
| **Idle programs sleep at once** while the count, the reservations and the claims are over 70%. | Idle means outside a turn, with no timer within 5 s, and unused for as long as it had been in use, between 0.5 and 2 s. The longest idle goes first. |
| **An app with under its share keeps its idle programs** while memory changes hands anyway. | A storm takes every idle program there is, so by age alone another app's users would meet a wake after each pause. |
| **The line** serves the app that has least, then accepted input, then new turns, then timers, alarms and upgrades. | Those last get one place in ten. |
| **A claim that does not fit holds the line for 1 s.** | So small wakes cannot starve a large one, nor can one that never fits stop the rest. |
| **A request waits at its anchor,** which refuses it after 4 s as in any overload. | Anchors ask first whenever an executor's sleepers would not all fit, or a burst would be announced before anything was short. |
| **Sleepers that wait move** to an executor under 75% whose own do not wait. | See the second trial. |

A replica, or an upgrade's new code, is reserved for but stands in no line. A move's waits until it fits under 90%. A failover's never waits: the leader has reserved for it by what its owner measured, and whole heaps would hold up a rack's victims for memory that they never touch.

The leader's last resort stays: at 95%, not counting what is falling asleep, it stops programs, and now those that use no CPU first. Only programs that grow can get there, and the alternative is the kernel's choice.

## What was weighed

| Option | Why not |
|---|---|
| Add up guests' sizes, and measure nothing | It would count cold pages, a Python guest's shared heap and a whole workspace, and leave out drafts and buffers. |
| Measure each worker, and reserve only what it lacks | It is more exact, but needs each program's process. Measuring sooner gains most of that. |
| Claim memory before the turn has its place on the cores | Turns that wait for cores would reserve all memory, and put programs to sleep just when cores are short. |
| Have the leader choose who sleeps | It hears half a second late, and a live program must not need it. |
| Report a waiting wake as stalled, so that it is raced | In a storm of alarms hundreds would count as recovering. Only a restore, of which there are few at a time, does that. |
| Move programs in use to make room for a sleeper that does not fit | It was built, and removed: it never fired while the line moved, however slowly. Moving the sleeper costs no memory and stalls nobody else. |

## The trials

Both ran a test build with default settings, on four cores that one other job shared. Memory is the anonymous and shared pages of an executor's processes, each counted once, sampled from outside. Each figure is from one run.

**Ten times more sleepers than fit.** Three executors of 500 MiB had 375 sleepers that touch 40 MiB in each turn, and another app's three programs, which were asked five times a second.

| Woken by | Took, s | Most memory, MiB | The other app's p99, ms | Requests |
|---|--:|--:|--:|---|
| Their starts, three at a time | 40 | 328 | | |
| Alarms at one instant | 33 | 393 | 40 | Each alarm rang once. |
| Requests at one instant | 4 | 393 | 117 | 61 served and 314 refused, all within 4.2 s |
| Twenty requests a second | 20 | 280 | 10 | 234 served and 141 refused, all within 5 s |
| A rollout | 91 | 331 | 15 | |

So such an executor wakes four or five a second. Each holds its room for half a second of idleness, a capture and a measurement.
At first only wakes claimed memory, and the starts took an executor to 769 MiB. The leader takes a new program to be like the mean of the others, and those were sleepers.

**Thirty executors that return one by one.** They had 300 MiB each, for 150 programs of 20 MiB with a request every two seconds. One came back every half second, and the leader was killed at the ninth. Waits count from the twentieth, when all fit.

| | Longest wait, s | Most memory, MiB | With only wakes claiming, and no sleeper moved |
|---|--:|--:|---|
| After an outage | 6.3 | 184 | 19 s, and 756 MiB |
| After a partition that left one | 13.0 | 172 | Users still waited after 60 s |

A second run had waits of 1.6 and 14.0 s, and under 180 MiB. No executor was evicted. A user whose program had no executor yet waited for up to 28 s in all, most of it before there was room. The first run showed [two bugs](bugs/the-first-executor-back-kept-more-than-it-could-wake.md), for which restores now claim memory and sleepers move.

**A third of the memory lost.** Three executors of 700 MiB had 27 programs of 40 MB in use, and one was down for a minute. The other two served 84 to 91% of the turns on time, with programs sleeping between turns, and the longest silence was 6.5 s. Builds shared its cores.

**The simulation** then found that a sleeper which is woken while it is being moved needs a replica, for which its destination had reserved nothing: 9 guests where 8 fit, in one seed of eight. Replicas are now reserved for, and 32 seeds of 32 pass.

## What it costs

- An executor whose sleepers would not all fit has each new request ask first, which is one more round trip between anchor and executor.
- Above 70%, a program whose user pauses for over 2 s may have to be woken, where it used to stay for 20 s.
- A timer or a tool's answer for a sleeper can now wait, for memory alone.
- A guest that touches little of a large heap is reserved for in full, and waits until all of it would fit.

## What is left

- An upgrade's new code never waits for memory, or a rollback could not rid an executor of code that fills it. A rollout has at most four on an executor, and one in all while memory is short.
- The first starts of an app on an executor have no size to go by, and only the leader's pace bounds them.
- A program that is awake can touch its cold pages, or grow, at any time. The last tenth or fifth of memory is for that.
- No trial ran under a cgroup's limit, since the test machine's cgroups were not ours to change. Memory was counted from outside as a cgroup counts what it cannot drop.
- In the simulation every worker has one size, and only `FullMemory` measures memory. The leader's own work takes no time there.
