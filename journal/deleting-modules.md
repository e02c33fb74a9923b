# Deleting modules, when a deletion can arrive at any time

## The problem

Each build of even a tiny Go app left 18 to 20 MB in the store for ever. That was deliberate. The stores cannot fence a deposed leader, so every deletion must be harmless however late it runs,
and so must be of a name that is never used again. A module's name is its hash, which comes back whenever somebody deploys the same code.

## Options

| | |
|---|---|
| A long grace period | Rests on a clock. A paused leader would delete the only durable copy of running programs' code. |
| Delete, and rely on repair from executors' disks | Long sleepers' modules are on no executor. |
| Remember every deleted hash, and salt a module that has one | That list grows for ever. |
| Put a number in the store's key | Specs, artifacts, checkpoints and the scrub all name a module by its hash alone. |
| **Put a number in the module's bytes** | Chosen. |

The cluster has an *edition*. A leader raises and saves it, and only then deletes the modules that were unused when it did so. A deploy appends the edition to its module as a custom section.
Edition zero appends nothing, so 0.3.0's modules keep their names.

Deploying unchanged code must not look like new code, or `upgrade` would hand every program's state over for nothing. So a deploy tries the earlier editions first, and keeps the name that is in use.
That costs one block of SHA-256 for each edition. Machine code is reused across editions, as it is across changes to an app's files.

## What else could name a deleted module

- A record whose change is not saved yet. Commits are split, and take settings before programs. So a module waits until every record that let go of it is saved.
- A deploy that is compiling. It holds collections up for 15 minutes, and otherwise is told to begin again. A new leader knows of no deploys, and says the same.
- An upgrade that waits for a busy program while the app is deployed again. It was harmless while only machine code was deleted. Now the leader takes it for a release, and orders the latest code.
