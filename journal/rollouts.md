# Rollouts in the controller

**The problem.** `upgrade --app` was a loop in the command line. It listed every program, polled each one's calls through the API, and ended with its process. So it could not reach an agent that awaits an approval for a day, and it [counted such an agent as a failure](bugs/roll-never-passed-waiting-agents.md).

**The design.** The app's record has one `Rollout`: a revision, a kind, and the first program id that is too young for it. What is due of a program is a function of that and of the program's own record (`rollouts/due.rs`). Queues, probations and waits are only in the leader's memory, and a new leader makes them again.
The record's size does not depend on the number of programs, and lists of programs come in pages. The probation is the command line's, with its constants, since three bugs had shaped it.

## Choices

These were weighed, and only the chosen one of each was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which revision does a program run? | An index of **cohorts**: programs whose specs are alike in all that a revision decides. | A number in each record. Old records have none, and deploying the same code again would have to rewrite them all. A scan for each `apps` would decode a million packed sleepers. |
| When is a busy program asked again? | Its executor reports the end of its next turn, once. It is also asked after pauses that double from 4 s to 6 h. | A standing order keeps the program awake with a second worker, and journals a question every 100 ms. A timer alone is late by its period. Asking only while it is awake misses a turn that ends just before it sleeps, which the leader cannot see. |
| How long does an order wait? | 1 s at first. After a reported turn it doubles, up to 64 s, for programs whose turns follow one another closely. | The old 120 s, for which three busy programs held the whole roll. |
| What does a plain deploy do to a rollout? | Nothing, so waiting programs still get the revision that was rolled out. | Ending it would make a deploy change existing programs' fate. It does end a canary, since all later programs must get the deploy. |
| Does a sleeper get the code before the input that wakes it? | No. It goes to the front of the queue. | Its user would wait for two starts, and for a hand-over that may be refused. |

The first version counted five interrupted tries as a refusal, as a command does. A program that has just been rewound is interrupted until its memory is no longer its last good copy, so a rollback under load would have given up on it. Such a program now waits, unless the upgrade has cost it its incarnation.

A rollout that is replaced or stops withdraws its orders at once. A hand-over that arrives after that is taken for a release, and the old code goes on.

## The simulation

The scenario `Releases` ships a sound, a fatal or a forgetful release, as a rollout or a canary, and rolls the bad ones back, with faults aimed at each step. Every answer of sound code must have every note that such code has taken.

## Measured

`python3 -m sleepers .. --programs 1000 --executors 3 --anchors 2 --store files --rest store --release rollout`, once, in the test profile's build, at a load average of 200 on 22 cores from other work. [The run with 100,000](releases-at-full-size.md#a-rollout-of-100000-sleepers) came later.

The leader was stopped after a third. All 1,000 long sleepers had the new code after 80 s, with their counts intact. Each leader spent 15 s on its first three programs, which make no call, and the pace after that was about 35 a second.
Fifty users of another app had a p99 of 75 ms, against 45 ms before, and the worst wait was 369 ms.

An upgraded sleeper stays on its executor until it is put away again, which takes an hour by default. So a rollout of many more sleepers than the executors have memory for will fall to one program at a time. That is the first thing to look at in a full-size run.

In one run of `driftwood-lab` with 10 streaming harnesses, executors and the controller were killed during rollouts, and no promise was broken.
