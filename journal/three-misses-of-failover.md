# Three smaller misses of failover

2027-01-08

## Restores with no copy piled up

When a program's three holders were lost, its heir was chosen by memory and by number of programs. So the emptiest executor got them all, and they shared its link [for 8 s](the-worst-stall.md#with-paging-and-quicker-reseeding).

The leader now counts each executor's restores that have no copy there, and a failover goes to whoever has the fewest. That comes before price and load, which moves can put right later.
Counting all restores would not do: a standby's sixteen are over in 0.3 s, and use no link.

## Empty spans made each restore slower

An executor that dies while it restores a program leaves a span with nothing in it. [One program had 156](review-of-the-front-door.md#the-five-stalled-users), and read them one after another for 1.2 s.

| Option | |
|---|---|
| The leader drops the span | It cannot know that it is empty. The program may have run, and its report been lost. |
| An heir reports the spans that it has found empty | That needs a message and a commit, from executors that keep dying. Not built. |
| **Read the start of the next 32 spans while one is replayed** | 156 waits in a row become five. Only a span's first segment is read ahead, within the same budget of memory. |

The spans still pile up until the program's next checkpoint. A unit test shows the reads overlap, and the storm was not run again.

## A busy executor was evicted as cut off

A log that waits for a commit tries to connect to its journal nodes every 150 ms, and a second without success gets its executor evicted. But the heartbeat's thread measured that second, and the I/O thread made the tries.
If that got no turn, the executor reported a failure of tries that it had never made. Now only tries count. A real cut is found as soon as before, and a writer that hangs is evicted after 5 s without a commit.

We first blamed a full link. But the rig's queues hold 10 ms, and six tries in a row would have had to be lost. The eviction was seen once and its logs are gone, so **this cause is reasoned,** and shown only by a unit test.
No executor was wrongly evicted in [the runs with a full rack](losing-a-full-rack.md), before the change or after.
