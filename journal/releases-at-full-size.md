# Releases at their full sizes

[Rollouts](rollouts.md), [rollbacks](rollbacks.md), [canaries](canaries.md) and [`[upgrade]`](carrying-variables.md) had been measured only in small runs, or on an overloaded machine.
These are release builds on a quiet 32-core VM, of 3a2072076 with the changes of 4beee32c5. **Each ran once,** with all nodes and users on that machine, and every answer was checked.

    python3 -m upgrades ../target/release/driftwood typescript --at-once 24 --bad-releases      # A
    python3 -m upgrades ../target/release/driftwood python --at-once 24 --bad-releases          # B
    python3 -m upgrades ../target/release/driftwood typescript --at-once 24 --apps template     # C
    sudo python3 -m sleepers .. --programs 1000 --executors 3 --anchors 2 --store files --calm 1 --clients 32 --release canaries   # D, beside C
    sudo python3 -m sleepers .. --anchors 4 --rest store --store files --grow --calm 5 --release rollout                           # E

## New code for 1,000 agents that have no handlers

A third each are on the template and on two frameworks, as three apps that roll at once on four executors. The `[upgrade]` is the dry run's, pasted as it is. One executor, with 250 of them, is killed when a fifth have the new code.

| | TypeScript (A) | Python (B) | Aim |
|---|---|---|---|
| The dry run, which listed exactly the 50 that await an approval | 34 s | 21 s | |
| The other 950 had the new code after | **70 s** | **53 s** | 120 s |
| Cores in use meanwhile | 10.7 | 11.2 | |
| The 50 had it, after finishing their turns on the old code | 2 s | 1 s | |
| Conversations and first sockets kept | All | All | All |
| Disk for the cluster | 37 GB | 53 GB | |

The first fifth took 27 and 29 s. That is probation: these agents make no call as they take over, so the first three are watched for 15 s, and the number then doubles every 2 or 3 s.

## Rollbacks of 1,000

C has one app, so each line is one command. The fatal release lets each agent finish a turn, and exits in the next. The forgetful one has the conversation in `drop`.

| | Took | Cores: all; the executors' own | Result | Aim |
|---|---|---|---|---|
| `rollback`, with all 1,000 dead | **30 s** | 15.0; 3.4 | All at their own URLs, with every finished turn | 120 s |
| `rollback --rewind`, with all 1,000 emptied | **88 s** | 11.8; 5.5 | All conversations were back | One command |

**Where the earlier 181 s went.** That run had a test build, a load of 350 or more, and a rollback that was still paced as background work, with one program at a time on each of three executors.
That is 0.54 s for each program. C has 16 places, and so took 0.48 s for each, of which 0.45 s was CPU. A program costs about what it did, and the gain is in the places, which were widened after that run.
Half the cores were still idle, so more places for larger executors should gain more. That was not tried, since the aim is met four times over.

**`--rewind` took 51 GB of disk,** where the other rollback took none, and 1.0 s of CPU for each program. The likely cause is that the rewound program and the fork which keeps its later turns each get a whole checkpoint of their own, with copies on their holders. That was wrong: [each rewound program stored its whole interpreter](bugs/a-fork-stored-its-interpreter.md).

## Canaries

In D, each 5% canary of 1,000 programs is followed by a request from a tenth of the users, drawn afresh, of which fatal code dies. Then `promote` is asked.

| The rest run | Failures in the canary; in the rest | `promote` |
|---|---|---|
| Sound code | 4; 0, three times | Refused each time |
| Code that dies of the same request | 4; 96, then 6; 94, then 2; 98 | Passed each time |

Three rounds show that the counts arrive, and [the unit test's 1,000 draws](canaries.md) give the rates. "Never" holds once any program of the canary has failed. One that nobody has used has shown nothing.

## A rollout of 100,000 sleepers

E has 60 executors, and its sleepers are in the store. The leader is stopped after a third. Fifty users of another app ask five times a second.

| | Result | Aim |
|---|---|---|
| Upgraded, with the counts of a sample of 1,000 intact | All 100,000, in 289 s | Survives the leader's loss |
| The other app's p99; worst | **13 ms**; 141 ms, against 3 and 10 before | 250 ms |
| Pace once it had widened | About 590 a second | |

Each leader spent about 35 s on widening from three programs. The command returned about 35 s after the last program had the new code.
The likely cause is that this rig puts a sleeper away after 3 s, and one that is away before its second look sits out the whole probation of 60 s.
With the default of an hour, upgraded sleepers stay on their executors for that long, which this run does not test.

## Not shown

The two scripts of an independent review, of a rollout beside waiting agents and of a bad release, gave no verdict. The VM lacked their tools, and on a machine at a load of 300 neither got past its set-up.
The runs above cover their cases with more programs, but with `[upgrade]` where the scripts have handlers.

`every_node_is_replaced_in_turn_under_load` hands each anchor's connections over in place, and since 190553ddb has killed none. A version that kills both was written, but no run of it got as far as the kills, so it was left out.
