# Slow heirs

2027-01-10

## The problem

[At the full load](the-full-load-with-default-settings.md), the tail of a rack's loss was on slow machines. The leader did ask whether a standby lost time, but as a yes or no at 10%, and the mean machine lost 13%. So that tied with one that lost 70%.
A victim that was in the middle of a move also went to the move's destination, however little that had, while its standbys stood ready.

## The rules

- **Heirs are ranked by bands** of the time that they lost in the last 1.5 s or so: under 10%, 20%, 30%, and over. Within a band the first standby still inherits. In the worst band, a ready standby comes after one that lacks only its base.
- **An executor stays slow** once its mean over 30 s passes 25%, until that is under 15%. It is then the last choice for a new standby, and a program whose two standbys both stay slow has one replaced. One slow standby is left, since a failover picks the other.
- **A victim in a move goes to a ready standby,** which begins at the eviction, unless the move has caught up. Suspicion alone leaves a move as it is, or a slow machine's frequent suspicions would keep its programs from leaving.

## What they gain

In [the model of a fleet](calming-the-moves.md#the-model), the placer is asked every 10 s for each program's heir. These are the programs in a thousand whose heir's host took over 40% of its time just then. The builds also differ in their rules for moves.

| Seed; pauses that show; calm between troubles | Before | After |
|---|---|---|
| 1; 60%; 150 s | 12.5 | 9.1 |
| 2; 30%; 150 s | 15.4 | **19.8** |
| 3; 100%; 150 s | 23.4 | 3.0 |
| 4; 60%; 40 s | 21.6 | 16.6 |

With the same rules for moves, in the first row's model, the old choice gave 16.1, the bands alone 12.7, and the bands with the replacing of standbys 9.1.
**So the gain depends on how much of the stolen time shows as pauses,** which we have not measured on a real host. If under a third does, the bands tell nothing. Fewer moves then make it worse, probably since a slow machine's load used to be what kept victims away.

The first version averaged over 3 s, and had dropped the old yes or no, which is quicker for an executor whose guests wait. It sent more victims to heirs that lost over 20% than the old rule did: 38 in a thousand for 33. With both mended it is 29.

**With real processes we measured no gain.** In `benchmarks/stall.py --cases rack+slow+moves --paused-percent 30`, with 64 programs and development builds, the worst victim waited 0.38 s in both runs before, and 1.71 and 0.34 s after. Where the other executors lose nothing, the old rule was enough.

**The 1.71 s was a move that had seemed to have caught up.** Its first round had been quick, so it was kept, and was live in 0.32 s. The program's next turn then waited. A first round restores lazily, so we take it that pages were still to come from a holder that had been lost.
A move now counts as caught up only after its second round, which loads the memory. That case was not run again.

The tests are in `controller/src/cluster/tests/heirs.rs`.
