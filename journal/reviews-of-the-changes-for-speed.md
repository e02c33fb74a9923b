# Two independent reviews of the changes for speed

Both read the changes as they were made, and then ran a release build of `29b98d5d` for about a quarter of an hour. **Neither found a loss or a wrong answer.**

## Zombies

A storm of 102 rounds on replicated stores checked 245,659 chained answers, through 210 suspicions and 38 races that a rival won. It had false suspicions, pauses around the verdict, cuts that left a log's tail on one journal node that only heirs could read, faults of journal and metadata nodes during seals, killed leaders and heirs, and executors that came back one by one.
Nothing was replayed past a seal. The longest wait was 20.1 s, once, after all executors had returned on overloaded cores.

It showed [two ways to clog the line of restores](bugs/the-line-of-restores-could-clog.md), which are mended. Users still wait for 82 to 109 s after memory has been full, as they did before. By reading, anchors count abandoned requests as waiting users, so nearly every program seems asked for, and having been sent back in the line outranks that anyway.

Not tried: five copies of the journal, old journal disks during a seal, and over 300 programs.

## Histories

Five clusters that 0.5.0 had aged, to 64 points with upgrades and rewinds, were opened and then met kills, pauses, moves and an outage of the store. About 25,000 readings of turns and 394 forks matched what clients had seen, and two backups were restored. One program lacked its first six turns, which 0.5.0 had most likely dropped; they had not been listed before the step.
Eight ways back of eight outlived a damaged checkpoint. The worst stall of 903 moves beside faulty journal nodes was 0.12 s, and 0.09 before owners read their last entries back.

It showed that a Python library that is configured at import blocked a rollback. Two leads are open: records that wait to be written to a history are outside the sweep's budget, and a user who hangs up on a large upload may keep a descriptor until an outage ends.

Not tried: a whole `key retire`, a backup that 0.5.0 made, and records near their limit.

## Checks that were too loose

| Check | What it let pass | What it does now | What that showed |
|---|---|---|---|
| The simulation's `without_damaged_histories` | Any lost segment or point in any scenario, a history that is not being kept, and losses of programs whose names do not begin with `p` | It takes each lost object from the saved records. A fault must have struck that very one. For a way back's layer, that must have been after a reading that followed its upgrade, and not while it was in the refuge and in no earlier way back. | [Holders gave up a way back long after it had been read](bugs/a-way-back-is-lost-with-a-damaged-checkpoint.md#it-was-read-too-early). |
| `replay` of a left fork, in `interface/rewinds.rs` | A copied past that lacks its fatal turn | `trace` must show the fatal input. Such a fork records how many chunks its past has, and `replay` fails if there are fewer. | Executors did not compare that count either, for any fork or rewind, and would have begun a short past at an earlier moment. They now refuse. No case of it is known. |
| The simulation's scenario for a damaged way back | It never went back | It rewinds across both upgrades at the end. | Nothing. |

The two tests that follow the new rules for moves were read, and match those rules.
