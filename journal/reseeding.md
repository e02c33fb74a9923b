# Getting standbys back after a loss

2027-01-08

## The problem

After a rack and then a third of eight executors were lost, the rig took 58 to 61 s until every program had both standbys. The aim is 30. On [twelve machines](holders-on-twelve-executors.md) a rack took 97 s.

The rig's survivors send 2.5 GB in all. Five links of 37 MB/s could carry that in 13 s, or in about 17 beside drafts and the journal. The busiest sender has a quarter of it, which makes about 21.

## Causes

**I first guessed the sender,** as [the entry on holders](holders.md) had. But the times at which seeds ended showed four senders each finishing one every 2.7 s, for 45 s. They were all
sending to the same executor. It was the last of its rack, three racks were left, and every program wanted a holder in each.

| Cause | Change | Alone, it gave |
|---|---|---|
| One receiver was to get half of all copies | A second standby goes elsewhere if that executor's queue is an eighth over the mean. It moves to the third rack afterwards, four at a time | Not timed alone. With the next four rows, 58-61 s became 29 |
| 256 KB in flight is 20 to 45 MB/s on real links | The window follows the time that pieces take, up to 4 MB, and second standbys have four seats instead of two | Nothing on the rig, where it stays near 256 KB. With the next row, the first seeding of 1,200 programs on twelve machines took 41 s, and not 137 |
| A seed's merges queued behind routine ones, with its seat idle | They go first | Not timed alone |
| A seed that became urgent kept its small pieces | Urgency is judged for each piece | Not timed alone |
| A restore from the store shared its link with seeding after 500 ms | Seeding waits for it, for up to 4 s | See [the worst stall](the-worst-stall.md) |
| Each owner put urgent seeds first, but other owners' spare ones took the receiver's link | The receiver says that it is pressed, and they give way | With it, 14 s until each had a standby became 11, but on another machine and with smaller drafts |
| On executors that were 90% busy, merges at nice 15 took half of all the time of seeding | Those for a program's only standby run at nice 0 | Made after the last run on real machines, and so not shown |

## What it costs

For a minute or so, some programs have their three holders in two racks. They survive any two losses or a rack, as they did while they had only two holders. Those programs are copied twice.

`status` no longer names a program that waits for a third standby while two are ready. So "both" means two ready standbys, and not yet three racks.

## Options that were not built

| | Why not |
|---|---|
| Lower the cap of twice the mean | Programs would stay in two racks for good. |
| A fixed, larger window | 1 MB overflows the queue of a 300 Mbit/s link, and users' packets are lost with it. |
| Judge the window by a recent round trip, not the quickest ever | Its own queue would raise the yardstick, without end. Instead a quick answer counts four times as much as a slow one. |
| A ready standby seeds the other | This is the next step. On twelve machines, two busy owners were still sending after 109 s, when most others had long finished. A standby would need two sources, of which only the owner states the outline. |
