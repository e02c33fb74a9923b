# Moving a live program

## The problem

A drain should cost users nothing, with heaps of 200 MB that may rewrite 8 MB in every turn.

Virtual machines are moved by copying dirty pages until few are left, which never ends if pages get dirty faster than they are copied.
We have something smaller than pages to send: the journal. So the destination restores the last checkpoint, which it has on disk if it is
the standby, and replays the source's open log in rounds. Replay is about a hundred times faster than life, however dirty the heap. Once a
round takes under 40 ms the source releases the program, and a last round covers the rest. It is the code of a failover, so we built
nothing else.

## What was slow

The hand-over was never the problem: for the smoke workload's small heaps the whole stall is 32 ms. At full size it was what surrounds it.
One run each of `drain.json` on an idle 32-core VM, as the worst stall of any moved user from the move until well after it:

| | 30 migrations at once | A drain of 47–48 | Until the node is empty |
|---|---|---|---|
| The baseline | 614 ms | 1,925 ms | 2.1 s |
| [Paced disk writes](sharing-a-disk.md), and slower background loading | 608 ms | 1,027 ms | 3.1 s |
| **The two changes below,** and [fewer compactions](checkpoint-cadence.md) | 303 ms | 353 ms | 5.3 s |

A lazy restore is right for a failover and wrong here: it saves time while nobody is waiting, and spends it after the hand-over, when somebody
is. So a second round, which only planned moves have, first loads the whole memory. A moved program also used to take a checkpoint the moment
that it went live, because it counts the tail that it inherited. It now waits two seconds, unless that tail is four times over the limit.

**That still misses our aim of 100 ms.** Within the hand-over, the last read of the log took 18 ms at the median and 101 at worst, and attaching 7
and 76. But these harnesses also pause for up to 112 ms (p99) at every checkpoint, moved or not, and we have not told the two apart.

## Telling them apart

Once [checkpoints no longer paused anybody](dirty-tracking.md#copying-beside-the-guest), calm times in `drain.json` were clean and moves were not, so
the rest was ours. Sampling the stacks of blocked threads during a drain found three things:

- The source unmapped each 300 MB heap in one call, and every guest that needed to map a page waited for it. Pages are now given back
  2 MB at a time first.
- A destination loaded as many heaps at once as it was sent. It now loads one for every 16 cores, in steps of a few milliseconds, and stops
  at once if the source dies.
- Deleting a standby's files is as much work as writing them on a disk that is told of freed blocks, and the bookies share that disk here.
  Deletions now take turns with the paced writes.

One run each with 60 harnesses on 18 cores of a shared VM:

| | 15 migrations | A drain | Bystanders' p99 delay | Until the node is empty |
|---|---|---|---|---|
| Before | 160 ms | 267 ms | 75, 63 ms | 2.8 s |
| **After** | 96 ms | 106 ms | 14, 14 ms | 3.3 s |

Bystanders' worst stalls were then 103 and 91 ms. These harnesses compute for about that long when they rewrite 8 MB, moved or not.

## A program that outruns its replica

2027-01-01

"A hundred times faster than life" holds for a guest that mostly waits. One that never blocks takes as long to replay as it took to run, and
longer where it gets less CPU time. Each round replays what was written during the one before, so the rounds then grow, until one takes 60 s
and the move starts over. The hostile guests' fault test failed like that twice at load averages of 300 to 400: the guest that floods its console
could not be drained in 300 s.

We suspected starved captures, and a round trip for each chunk. Neither was the cause. The log showed that 100 s of rounds had succeeded before one timed
out, and pinning the destination's workers to one core brought the failure back. The owner's drafts and checkpoints were of no help, because a
replica never looked at drafts again and the controller holds back checkpoints while there is one.

- A replica that is over a second of replay behind the newest draft starts again from that draft. This is not enough alone: the destination may not be
  the standby, or may have become it too late to have the drafts that follow its checkpoint.
- A round of 5 s or more that is no shorter than the one before is the last. We did not choose less, because the second round also waits to load the
  memory, and an ordinary program should get a third.
- The controller then adopts the checkpoint that it has held back, so the destination starts from there.

The same test with that pinning, in debug builds on a shared VM with a load average of up to 250:

| | Until the flooding guest has moved | Its stall |
|---|---|---|
| Before, one run | Not in 300 s | |
| The first two changes, one run | 76 s | 55 s |
| **All three,** five runs | 1 to 32 s | At most 12 s, which was its whole recovery |

A move still fails if one of its first rounds takes 60 s, and such a guest's stall is still seconds. Slowing the source down, as virtual machines'
hosts do, would shorten it. We have not tried that.
