# A review of releases

This was an independent review, made by a model, of [rollouts, canaries and rollbacks](../docs/agents/releases.md), from the manual alone.
It tested a debug build from before "Let a rollback go at full pace when cores are short", on local clusters of three executors and one controller, with one to seven programs in each app. The machine was overloaded, so no time here is a measurement. Most scenarios ran once.

The Go guest had handlers, and kept one list of notes in its heap and in a file. Its revisions differed in `[env]`, and an "emptying" one accepted the state and ignored it. The Python guest was the template's project with a smaller `main.py` and no handlers. Its second module renamed `conversation` to `messages`.

## What was found

Both faults have one cause. An app has a single way back, which each deploy moves, whatever its programs have run.

### A rollback goes to a revision that was never rolled out

1. Deploy revision 1, start two programs, and give each a note.
2. Deploy an emptying revision 2, and upgrade nothing.
3. Start one more program, as any new user would.
4. Deploy a sound revision 3, and run `upgrade --app`. All notes are there.
5. `rollback APP --keep-state` says "3 up to date". All three now run revision 2, and their lists are empty.

A `rollback --rewind` after that brought the first two back on revision 1, with the notes that they had before step 4. It left revision 2 current for later programs.

The manual's own steps for Python lead to the same place:

1. Deploy the first module with no `[upgrade]`, and start two programs.
2. Deploy the second module. `upgrade --app --dry-run` refuses, and proposes a section. Start one more program.
3. Add the section, deploy again, and run `upgrade --app`. Make one program exit with an error.
4. `rollback APP` says "2 up to date", and so does `rollback APP --rewind`. All stay on the second module, the failed one stays dead, and neither command names it.

Both also showed with no program started in between, and then even if every program had refused revision 2. Commit a3a81ced2 is meant to cure that case. The review did not run it, but its code and its test leave the steps above as they are, since one program has the code in between.

### A deploy after a bad release closes the way back

1. Deploy revision 1 with no `[history]`, start a program, and give it a note.
2. Deploy an emptying revision 2, and run `upgrade --app`.
3. Deploy revision 3, as an author who tries a fix would.
4. `rollback APP --rewind` says "1 up to date". The program is on revision 2 with an empty list, and a repeat changes nothing.

It was the same whether or not the programs took revision 3, and if that changed only `memory`. Deploying revision 1 again and then `rollback --rewind` returns to revision 2.
`rewind NAME --before 1` says that the moment is not kept, although the manual says that those of the last two upgrades are. So no command that was tried gets the conversation back. With `[history]`, `rewind NAME --before TURN` did, one program at a time.

[A rollback can now name its revision](bugs/a-deploy-closed-the-way-back.md), and passes over one that differs only in `[upgrade]`.

### A wrong count

A rollout of six programs once printed "4 of 7" as its progress. Its last line and `apps` were right. That was the app's sixth revision, after four rollback commands, with no fault under way. It was not seen again, and has [since been explained](bugs/a-rollout-counted-seven-of-six.md).

## What held

- Six programs took notes throughout three rollouts and a rollback, in each of which an executor or the controller was killed within a second of the start. Then two rollbacks raced a fourth rollout, which was told that a later command had replaced it. All 792 notes were answered, and were in the heaps and files once and in order.
- `rollback --rewind` of an emptying release, with an executor and the controller killed 0.4 s into it, brought all six back whole. Kills were timed, and may have missed a hand-over.
- A repeated rollback went no further back. A repeated `--rewind` kept the turns made since the first, and so did one after a release that the program had refused or never been given.
- `--rewind` worked after `--keep-state`, with files too, and after the same code had been released a second time.
- A deploy while a program was in a turn did not change what it was due, in a rollout or in a rollback. It finished the turn on its old code.
- Programs that the new code had killed came back at their URLs with every finished turn, including one that was started on it. One that was stopped, or had failed on the old code, stayed so.
- `promote` and `upgrade --app` both refused a failed canary. A rollback after two canaries, or after a canary and a plain deploy, went to the revision that they were tried against.
- `--rewind` named a program and a fork that had no moment to go back to, and `--keep-state` then took them.
- In Python, a forgotten rename refused the upgrade by name, and the dry run said so first. It listed a suspended function too. A rollback reversed the rename, also for a program that was started on the new code.
- A dry run left sleepers asleep. A rollout and both kinds of rollback reached them.

## Not tested

TypeScript, open WebSockets, effects and timers, replicated stores, a change of leader, a rollout that stops by itself, and any scale.
