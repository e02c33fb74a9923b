# Why the past still has a fallback and a refuge

**The problem.** A review of 0.5.0 counted six forms of the past, each with its own lifetime: the latest lineage, the fallback, the refuge, kept points, hand-overs, and forks that rewinds have left. It proposed one, the kept point, for all that recovery does not need.

**Where that has got.** A hand-over is a mark on a [kept point](points-that-are-whole.md), and so is [the end of a program that has exited](bugs/a-release-that-exited-with-0-could-not-be-rolled-back.md). A left fork's past is copied and pinned by the same code as a point's.
Which revision a moment has is [in its spec](which-code-a-program-should-run.md#which-revision-a-program-has), and what a return to it discards [comes from one function](bugs/a-rewind-after-a-rewind-dropped-a-turn-unnamed.md).

**The fallback and the refuge stay.** They differ from a point in where they are, and that is their purpose. Their records are in the journal and their layers on the holders, so they outlast an outage of the store or its loss. A point is in the store alone.
These ways to fold the refuge into a point were weighed by reasoning, and none was built.

| Option | Why not |
|---|---|
| Drop the refuge, since the way back's point has the same moment | New code that fails at once leaves the old code's state as the only good one. The test below shows that 0.5.0 gets that back from an empty store, and a point could not. |
| Put off copying that point until the new code has two checkpoints | It is as safe, and is truly one form. But an executor keeps an incarnation's records in memory for 90 s, and two checkpoints take up to six minutes. A rollout would then read minutes of every shared log back. It also needs a point that neither expires nor is given up while it waits, and a migration of stored refuges, which is about as much code as it deletes. |
| Store a checkpoint at the hand-over, so that a way back has no records | An outage of the store would stop a rollback. |
| Make the start of a long turn a point | It is known to be needed only when the fallback is displaced, and `[history]` has those records in an earlier point by then. To decide sooner would change the archive of every streaming agent at every checkpoint, and such a program cannot be in a failover's record. |
| Find every moment by the index, as for kept points | The index of a program with `[history]` is in the store, and journals before level 4 have none. A failed program's rewind needs neither today. |

So a review still looks in two places: first in what recovery keeps, and then in the store.

## What 0.5.0 kept

Guarantee 10 has a limit that 0.5.0's text lacked: only the store has a history, or an older way back. To see whether the product had become weaker, one script was run on `0144717e` and on this version. It deletes every stored layer and segment of three programs.

| After the store has lost all | 0.5.0 | Now |
|---|---|---|
| The programs run on | Yes | Yes |
| A turn from several checkpoints ago, with `[history]` | Lost | Lost |
| The way back, if the new code failed before its second checkpoint | Works | Works |
| The way back, after four checkpoints of the new code | Lost | Lost |
| `status`, 25 s later | No problems | Names the programs |

0.5.0's code says the same: its list of what to keep has every point as `Pinned`, which holders are never sent. So it never kept more, and only failed to say so. This version keeps a little more, since holders [give a way back up only after a reading](bugs/a-way-back-is-lost-with-a-damaged-checkpoint.md) of the store's copy.
To restore a history from executors, they would have to hold up to `size` for each program, which is 1 GiB by default and 40 TB for the target's fleet. The sentence stays.
