# Which code a program should run

**The problem.** An independent review of 0.5.0 broke releases in thirteen ways, nearly all with no fault. They had three causes. Four commands changed a program's spec, and each had to remember the others. Revisions' numbers stood in for code. And a rollback was two steps, with the bad code live between them.

Where a table lists options, they were weighed by reasoning, and only the chosen one was built.

## Rollouts lie over each other

An app keeps each rollout until a later one replaces it (`Rollout::replaces`), and `rollouts/due.rs` picks the one that acts on a program next. The leader has a roll for each.

| Option | Verdict |
|---|---|
| Refuse a canary or new limits while a rollout is unfinished | One agent that awaits an approval for days would block the fix, or the withdrawal of a rule. |
| Two slots, for a standing target and a canary | `--keep-code` and the rollback of a canary also ended rollouts that they had nothing to do with. Each would have needed a slot. |
| Write the wish into each program's record | A command would rewrite a million records. |
| **A short stack** | Chosen. Its top stays in the field that level 4 has, so nothing is migrated. `upgrade --app` and `promote` clear it. |

A program's overrides are three serials, for its code, its limits and its memory. One flag was too coarse: `retry` must keep its memory and still get the code that it has missed. One id was too few, since a canary can end and uncover the rollout beneath.
A rollout's own step sets overrides against those beneath it, so two never take a program back and forth.

`GET /apps/NAME/rollout` shows only the top one. The counts by revision show what is left beneath.

## The moment of a rewinding rollback

`Code` and `Limits` in `protocol/src/code.rs` replace five comparisons. A hand-over has the digest of its code, so it still opens if its revision has made room and another has that code.
Numbers could not go altogether: only they say which code is *later* than the target.

Three rules were tried on paper against the review's cases, and each failed one.

| Rule | Fails when |
|---|---|
| The newest hand-over from the target's code | A revert has given the spoilt state to that code. It may also lie on a branch that a rewind has left. |
| The oldest upgrade to a revision after the target | An earlier release was rolled back with its state, and hours of good turns have followed. It drops them. |
| Go on past the target's code whenever that got its state from withdrawn code | The same, if the same bad code is shipped twice. |

The last needs to know which releases are over. So each revision notes the one that it was deployed over, and a release that was rolled back before the next deploy is not on that line. Where it cannot tell, as for what level 4 stored, it drops fewer turns.
The same rule judges the present moment, so a repeat finds nothing to do.

## One step for a failed program

| Option | Verdict |
|---|---|
| Replay a copy, take its state, and commit only the new code | It is truly one commit. But the copy's files need a checkpoint of a program that has no incarnation, and anchors' serials need the rewind's terms. That is a second upgrade protocol. |
| Always pause | A pause stops timers and alarms, and lets users in. |
| Turn users away at the anchor | Every anchor would have to hear of it first. |
| **A hold under which the worker withholds users' frames** | Chosen. An upgrade does that already while it asks for the state. The hold is saved, so it outlasts failovers and leaders. |

Nobody can see the two commits as two, unless the hand-over fails. The program must then not stay silent, so the leader fails it again, and saves that this rollback is not to be tried again unasked. A store that is down is no refusal, and users wait for it as after a failover.

## What random sequences found

`controller/src/cluster/tests/sequences` plays 24 random commands against the leader and a model, with revisions that repeat code, busy programs, users who retry, due alarms, backups and changes of leader.
In the model a command leaves a wish that is gone once it has been carried out, so a rollout that acts twice shows. Its rules for which revision is withdrawn are the leader's, written again, so it cannot show that those are the ones that users want.

The first version of this design passed every case of the review, and the sequences found six faults in it, and one that 0.5.0 had too.

| First seen at | Fault | Cure |
|---|---|---|
| Seed 19 | A revision that only repeated earlier code made that code's whole past count as withdrawn. A rewinding rollback then undid upgrades from before its target. | A hand-over also says which revision the program went to, and code that a program has had as the target or earlier is not withdrawn. |
| Seed 38 | A program was rewound to such code, and then handed on to a target that it had never run. | The same, from the hand-over that it has returned to. An override outlasts that. |
| Seed 89 | A program that was paused at an upgrade ran after a rewind to there, if it had that code again meanwhile. | The hand-over decides, and not whether the code differs. |
| Seed 326 | Failed code was given the target's memory to hand its state over. It then matched an earlier revision, and was failed again. | It gets more only if it stays the same revision's. |
| Seed 1341 | An upgrade beneath a rollback took the rollback's code away again. | A program that has a rollback's code is shielded from the rollouts beneath. |
| Seed 1519 | A failed program that only needed its limits back was made to hand its state to nobody. | It hands back only if its code is really to go. |
| Seed 2186, also in 0.5.0 | After a rewind over two upgrades to the same code, the refuge stayed. `rewind --before upgrade` then gave the program the wrong code. | The refuge stays only if the program's predecessor does. |

## Which revision a program has

One ambiguity was left at first: [a program's limits decided](bugs/limits-decided-which-revision-a-program-had.md) which of two revisions with its code it was taken to have. The plan was to store each spec once under its digest.

| Option | Verdict |
|---|---|
| A table of specs by digest, which programs and points name | It does not answer the question. Two revisions with the same code have the same digest, and only their numbers say which side of a target they are on. It would also need counts of its users, a deleter and a place in backups, where a point now has its spec in its own segment. |
| A number in the program's record | A rewind, a fork and a hand-over would each have to save and restore it. |
| **A number in the spec** | Chosen. `code_revision` is set at a start and at a hand-over, and by nothing else. Segments, forks and backups copy specs whole, so every moment of the past has its own. |

New limits no longer change it, so a rollback takes code away only from programs that a withdrawn revision gave it to. The cures of seeds 19, 38 and 326 above made up for the guess, and are deleted, as is `Revision::closest`.

A spec of level 4 has no number. It matters only if revisions on both sides of a rollback's target have its code. The rollback then names the program and leaves it alone. When such a program hands over, it is noted under the earliest of those revisions, with which a later rollback drops the fewest turns.

`ps` still shows the revision that a program is up to date with, which is for people. The spec of a way back that 0.5.0 stored with no segment is still made again from its revision.

## What has been shown since

**10,000 sequences** pass. The first such run after the changes above failed in three seeds. In two the model applied a finished wish again, once `--keep-code` had been withdrawn. In the third a rollback took back the limits that it had just restored from a hand-over, because a withdrawn revision repeated them.

**The model catches the old logic.** It uses types that `0144717e` lacks, so it was not run there. Each of that version's rules was put back into this one in turn instead, for seeds 0 to 999.

| The old rule | Seeds that fail | Of the 200 in CI |
|---|---|---|
| None | 0 | 0 |
| Fatal code runs freely between a rollback's two steps | 74 | 12 |
| A rewinding rollback goes to the last hand-over from a revision with a low enough number | 81 | 14 |
| Beside a canary, the app goes by the revision before | 141 | 30 |
| Every rollout ends the one before | 74 | 7 |
| `retry` keeps its memory from no rollout | 7 | 2 |

**One program went through 200 steps** as real processes, with `[history]` and a workspace: 102 upgrades, 32 rewinds to a random listed turn, 20 to before an upgrade, 22 rollbacks that kept the state and 24 that rewound. Its notes, its file and its code were compared with a model after each.
`trace` then listed all 291 turns with no gap. The same seed ran on three clusters, each of which read a third of those turns and rewound to each, and all matched. After `rm` no object was left.
