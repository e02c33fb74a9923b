# A review of going back, and of the failover's record

This was an independent review, made by a model, of [`rewind` and `fork --before`](going-back.md) and of [the failover's record](a-racks-commit.md#the-failovers-record).
It tested commit 3d3e904c, built with debug assertions, on local clusters of three executors and two anchors. The one guest was in Go, and kept the same list in its heap and in a file.
The machine was heavily overloaded, so no time here is a measurement. Most runs had sleeps and checkpoints after a second or two.

## What was found

Both [the fork](bugs/the-fork-left-of-a-hung-program-had-no-way-back.md) and [the alarm](bugs/a-rewind-lost-a-cancelled-alarm.md) have since been fixed.

**The fork that keeps a hung program's past cannot be forked or rewound.** It showed every time, in five tries, with and without `[history]`, and also with the default settings.

1. Finish three turns, and let a fourth loop for long enough to be checkpointed. Five seconds did it with frequent checkpoints.
2. `fork mine --before 4` works, and so does `rewind mine`.
3. `fork mine-left-N`, `rewind mine-left-N` and the same with `--before 4` all say "the moment before turn 4 is not kept".

That matters after a rewind that went too far, such as `--before 2`. The program itself cannot go to turns that it has left behind, so only this fork has turns 2 and 3.
`retry` does start it, paused and in the middle of its loop. The Go guest then answered with all its state, since its other goroutines ran. A guest that cannot answer while it loops would give nothing back, though that was not tried.
The likely cause, from reading `keep_what_is_left` in `controller/src/cluster/rewinding.rs`, is that the fork gets one lineage, and neither the refuge nor the history.
The forks of programs that panicked were usable, even after a last turn that had waited 66 s for calls.

**An alarm that was cancelled in the turns left behind may not come back.** Set one, cancel it in a later turn, let its time pass while the program sleeps, and rewind to between the two. The program believes that it is set, and it never fires.
The design says so, but the users' pages do not. It was tried once.

Twice in eight rounds, five rewinds at once and their checks took 32 s, where the other rounds took under 8 s. About 40% of that run's rewinds were of hung programs, and the machine's load was about 300. It was not looked into.

## What held

- A fork before each of five turns had that moment's heap and file, also after a `cp`, and sent nothing until it was released.
- Failed, exited, hung, well, sleeping, held and upgraded programs came back at their URLs with every finished turn. So did those that were rewound two or three times. A rotated URL stayed closed, and open WebSockets ended with 1011.
- Forty rewinds were made while a controller, an executor, both or all nodes were killed. Each happened wholly and once.
- 103 rewinds of parents and children were made under calls, while nodes were killed and paused. No call was carried out twice, and no effect key or turn number was used again.
- A resuming user's repeated first request was refused, also after two rewinds. A timer's turn paused the program.
- Alarms that had fired did not fire again, after two rewinds or one across an upgrade. One that fell due while the program had failed fired once, and a schedule fired five times in five through four rewinds.
- Under three users' load, every answered request was in the program or in a fork that a rewind had left.
- Either of the two could be removed, and the other outlived a restart. Both were restored from a backup.
- Of three rewinds at once, one was made and two were refused.

## The failover's record

There were 52 rounds on the embedded stores and 16 on the replicated ones. Each killed the executor with the most of 15 programs, and waited for an heir to answer. It then took a backup, stopped and removed a victim, rewound another, killed the heir too, or did nothing more.
Then it killed controllers, mostly 0.1 to 0.4 s after the executor. That was all of them, except in eight replicated rounds, which killed each of the two in turn.
No program stepped back, came back or was lost. The embedded store's commits showed that the records were written. One of those backups was restored, and had every program's state.

## Not tried

Python and TypeScript, large heaps, journals without marks, full quotas, own secrets, the retiring of keys, a store's outage during a rewind, and rewinds of hangs that had lasted minutes.
Neither were failovers with so many victims that they need several records.
