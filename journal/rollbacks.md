# Rollbacks

**The problem.** A renamed field emptied 996 conversations for good, and each program that a release had killed took seven commands to rescue.

**The design.** A rollback is a [rollout](rollouts.md) to the revision before, with no probation. A failed program is rewound and then hands its state over, as two commits, and either state between them is one that the rollout knows how to go on from. So no leader needs to remember anything.

## The way back is a kept point

A history's refuge already had the moment of an upgrade, but only for two checkpoints. It names spans, so keeping it for a day would keep every executor's log for a day. The moment is now also a point in the program's archive, whose records are copied to the store as for `[history]`.
The refuge stays, since it alone can name a fork's parent, and holders keep it.

- A program with files is checkpointed as it hands over, so its point may have no records and thus no segment, which is where a spec is kept. The point therefore names the revision too.
- Two are kept. An operator who is asked to choose a flag may try `--keep-state` first, and with one point that hand-over would have replaced the only good state.

## Where it differs from `rewind`

- **It drops a last turn that had several inputs.** `rewind` refuses and lists the choices, but the only choice that keeps every finished turn is that one.
- **The fork that keeps what is left does not run.** A rollback of 1,000 programs would otherwise need room for 2,000.
- **A program that was paused for a timer's turn is not held afterwards,** unless that turn made calls. The timer went with the code.
- **A refused `--rewind` is saved in the program's record.** A rollout is a level, and a later leader would otherwise rewind the program hours later, unasked.

## What is left

A program that has never got past its start has no state to hand over and no moment to go back to. Starting it afresh under its id needs what its anchors remember of it, as a rewind carries that, on top of other code. It is listed.
