# Pacing restores

2027-01-10

## The problem

[After an outage, the first executor back got every program.](bugs/the-first-executor-back-got-every-program.md) A limit on restores mends that, and could easily slow two cases that work:

- A rack's loss sends 2,700 programs to their standbys at once.
- A lone executor takes hundreds of small programs in a moment.

The leader cannot tell what a restore will cost. A record has the size of the checkpoint, but not the running time since, which is anything up to 4 s.

## The rules

| | |
|---|---|
| **A standby needs no turn.** | Owners already keep what it has to replay short. So a rack's failover is as it was. |
| **Any other executor begins with two restores for each core,** and at least three. | If each has 4 s to replay, that is 8 to 12 s. |
| **A restore that took under 2 s makes way for three,** up to 64 more for each core. | 600 small programs take six rounds on four cores: 8, 24, 72, 216, 264 and 16. Reading the log does not count, since restores share it. |
| **It gets one more every 4 s in any case.** | Restores that are huge, or wait for a store that is out, then hold the others up for 4 s. The first quick one opens the way for the rest. |
| **While it lacks the store, a program whose files it has needs no turn.** | [Restores that hang would be ahead of it.](bugs/the-line-of-restores-could-clog.md) |
| **A program that no executor will do for goes to the back after three turns.** | So would programs that fit nowhere. |
| **Every restore reserves memory,** on a standby too, and none may take an executor to 95%. | The size is the mean of the former owner's programs that were awake, or for a new leader that of the checkpoint. It is reserved until 3 s after the program runs, and a sleeper reserves none. |
| **The rest wait in one line:** those that an anchor asks for, then those that were awake, then sleepers. | Within each, programs of one log are neighbours, so that they share its reading. |
| **An executor first takes programs whose files it has.** | After a restart its disk still has the chains that it held, with drafts that are at most 30 s old. Any other executor downloads the checkpoint, and replays up to three minutes. |
| **For 15 s, none gets over twice its share,** counting the executors that are down, unless that is under 1,000 programs. | See below. |

The counts and reservations are indexes of the programs, and nothing is saved. A new leader takes every program of which it has heard nothing for a restore, until its owner says otherwise. It forgets what executors had earned, and gives each at most one more than the last leader would have.

An executor that lacks time is only passed over, and is not ruled out. Otherwise programs would go to a drained or cut-off executor whenever the good ones were busy.

## What was weighed

| Option | Why not |
|---|---|
| Wait longer for executors | No time is right for both a pool that restarts in a second and racks that return over minutes. |
| A fixed limit | One that suits 4 s of replay takes 75 rounds for 600 small programs, and each round may read a log again. |
| A cost learnt for each module | One module's programs have tails of 0 to 4 s, and the cheap ones finish first, so the estimate would be low just when it matters. |
| Let the executor queue its restores | It would spare itself, but the programs would still be its own while others idle. |
| Reserve as wakes do, for 10 s | The reservation then counts on top of the measurement, so a fleet that is 70% full would stop at half, and wait. Repeated false suspicions would also add up on a standby, and could turn away a real failover. |
| Reserve the checkpoint's size always | It is zero for a young program, and may be well over the heap for a long chain. The owner's mean at least adds up to what the owner used. |

None of these was built.

## What the simulation found

It had no restore that took time. Its workers can now need 2 s of their machine's one core, and `StaggeredReturn` brings one of five executors back early. Without the line, a user waited for over 30 s in eight seeds of eight. That was the scenario's first form.

With the first version of the line, seven seeds of forty still failed. In the two that we read, programs had been idle at their last checkpoints. **A sleeper is taken over in no time,** so the first executor earned its way to all of them, and paid when they woke.
A wake is far cheaper than the simulation made it, but the hole was real: a fleet has ten times as many sleepers as fit in its memory, and the first few executors would have had them all. Hence the rule of twice the share.
The scenario's programs now all have records to replay, and 32 seeds of 32 pass. The rule has a test in the state machine.
Without the safeguard `RestorePace` the scenario fails in its first seed, and a test keeps that so.

## What is left

- An executor that has earned many restores with quick ones may then be given slow ones. Others then [race it](racing-stragglers.md) for them, two at a time each.
- Programs that are quick to restore still go to the first executor, up to 1,000 or its memory, even if it lacks the cores to run them. Moves for load then even that out.
- An executor with no files reads a whole log for each program of it, [as before](bugs/a-full-fleet-evicts-itself.md#why-restores-waited-for-logs). Programs are dealt out one at a time, so only few executors at once get neighbours.
- Thirty real executors [showed that the leader's reservation is not enough](bugs/the-first-executor-back-kept-more-than-it-could-wake.md), so executors now reserve too.
