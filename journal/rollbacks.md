# Rollbacks

**The problem.** A renamed field emptied 996 conversations for good, and each program that a release had killed took seven commands to rescue.

**The design.** A rollback is a [rollout](rollouts.md) to the revision before, with no probation. A failed program is rewound and then hands its state over, as two commits, and either state between them is one that the rollout knows how to go on from. So no leader needs to remember anything.

The state between those commits let the bad code run, and the choice of the moment went by revisions' numbers. [Both have been replaced](which-code-a-program-should-run.md).

## The way back is a kept point

A history's refuge already had the moment of an upgrade, but only for two checkpoints. It names spans, so keeping it for a day would keep every executor's log for a day. The moment is now also a point in the program's archive, whose records are copied to the store as for `[history]`.
The refuge stays, since it alone can name a fork's parent, and holders keep it.

- A program with files is checkpointed as it hands over, so its point may have no records and thus no segment, which is where a spec is kept. The point therefore names the revision too.
- Two are kept. An operator who is asked to choose a flag may try `--keep-state` first, and with one point that hand-over would have replaced the only good state. [All are kept now](points-that-are-whole.md).

## Where it differs from `rewind`

- **It drops a last turn that had several inputs.** `rewind` refuses and lists the choices, but the only choice that keeps every finished turn is that one.
- **The fork that keeps what is left does not run.** A rollback of 1,000 programs would otherwise need room for 2,000.
- **A program that was paused for a timer's turn is not held afterwards,** unless that turn made calls. The timer went with the code.
- **A refused `--rewind` is saved in the program's record.** A rollout is a level, and a later leader would otherwise rewind the program hours later, unasked.

## What is left

A program that has never got past its start has no state to hand over and no moment to go back to. Starting it afresh under its id needs what its anchors remember of it, as a rewind carries that, on top of other code. It is listed.

The forks that keep what is left stay until somebody removes them, each with a checkpoint. After the two rollbacks below, 1,000 small programs and their 2,000 forks had 14 GB in the store.

## Measured

One run, of 1,000 TypeScript programs with handlers on three executors with embedded stores, in the test profile's build. **Other work kept the machine's load average at 350 to 540 on 22 cores,** so the times are upper bounds and say little. The executors saw no spare cores, and each took one program at a time.

| | Took | Result |
|---|---|---|
| `upgrade --app`, twice | 120 s and 106 s | 1,000 up to date |
| `rollback --keep-state`, after the release had killed all | 181 s, where the aim is 120 | All 1,000 answered at their own URLs with every finished turn |
| `rollback --rewind`, after a renamed field had emptied all | 308 s, with the disk nearly full | All 1,000 conversations were back, and 2,000 turns were left behind |
| A 5% canary that killed every tenth program | | It stopped at 49 programs and 4 failures, and `promote` was refused |

With the sleepers' rig (`--release rollbacks`), at a load average of about 170, `rollback --keep-state` brought 1,000 killed C programs back in 50 s. That run was cut short during its second rollback.

The first run showed that a rollback was paced as background work, though its users are down. It now takes four programs on each executor whatever the load. [On a quiet machine](releases-at-full-size.md#rollbacks-of-1000), 1,000 then came back in 30 s.
While the executors had no room for copies, a few programs could not hand over for 40 s. They were listed as waiting, and the one that was followed got the old code with no further command.

A call that new code makes as it takes over counts as a timer's turn. So `--rewind` leaves every program of such a release paused, until `release`. Marking that first wake as a start [has since cured that](bugs/a-takeovers-call-paused-the-old-code.md).

An independent review found that a rollback went to a revision which had been deployed and never rolled out, and whose handlers emptied the state. A deploy now keeps the way back if no program has the code that it replaces. If even one has, or the deploy is a canary, that is still the revision before, and a rollback [refuses to give it to programs that came from another](bugs/a-deploy-closed-the-way-back.md).
