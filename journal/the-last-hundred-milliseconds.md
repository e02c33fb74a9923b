# The last hundred milliseconds of a failover

With [drafts](drafts.md) a standby has little to replay, and a kill still stalled users for 140–180 ms. Figures are single runs of the same
100 harnesses on 18 cores of a shared VM.

## Bookies that had never read

A seal took 105 ms in a cluster's first failover and 23 in its second. A profile by thread, in steps of 20 ms, showed why: for 60 ms the
busiest thread of each bookie was `C1 CompilerThread`. In calm times a bookie only appends, so the code that fences and reads was being
loaded and compiled while users waited.

Controllers now rehearse with each boot of each bookie: 600 entries in a ledger that no catalog knows, which is fenced and read 600 times, from
memory and then from disk. The bookie's garbage collector takes it afterwards.

| The first kill, ms | Verdict to seal | Reading the log, p50 | Worst stall |
|---|---|---|---|
| Before | 105 | 72 | 142 |
| With [seals in the bookies' express lane](forty-thousand-programs.md), three runs | 46, 52, 53 | 41, 46 | 117, 120, 162 |
| **And the rehearsal** | 39 | 8 | **80** |

## Silence

A machine that dies says nothing, so the timeout is most of the stall that matters. It was 350 ms, with a beat every 100. What protects
a healthy executor is only the difference between the two, so executors now beat every 25 ms and are evicted after 200.

| | A beat may be late by | Stall of a paused executor's users |
|---|---|---|
| 100 and 350 ms | 250 ms | 361, 410, 444 ms, with 50 victims |
| **25 and 200 ms** | 175 ms | 261, 340, 344 ms, with 75 |

We looked for the harm. Two clusters were each given two cores for 16,000 events a second, on a machine with a load average of 100, one
of them without the right to raise its hearts' priority. Users waited up to a second. Of 24,000 beats, none came more than 100 ms after
the last. The heart used to read the log's position under the lock that every event takes, and no longer does.

Quicker beats should also help with a lost packet, since TCP learns of it from the next one. An executor of an older version keeps the old limits.

**200 ms was too bold.** Ten full-size runs then met a host that took 9 to 17% of the VM's time. In one, a survivor was evicted a tenth of a second after
a kill. It had just lost standbys and gained programs, and its users waited 3.3 s. An independent review saw one more wrong verdict in 1,392. Those runs also had
[threads that could starve an executor](where-the-delay-goes.md#the-tail-is-compression), so the timeout may not be to blame, but one such verdict costs what
sixty right ones save. It is now **250 ms,** which leaves about the slack that we had before, and for 3 s after a failover the survivors get 500 more.

That was not enough either. Some runs had uneven numbers of victims, because an executor had been evicted *before* the clock started: it happened in four starts of four,
while 300 guests built 30 GB of heaps on 32 cores. Our test of overload had had small heaps. Sampling the heart's stack showed it waiting for the lock on the address space,
inside `malloc`, for up to 0.8 s. (`cddcc58` had gaps of 0.36 s there too.) Its heap is now grown in advance, and an executor whose memory has just grown by 48 MB gets a
second more. Three starts then had no eviction, and no gap over 108 ms. A heart that allocates nothing, on a connection of its own, would be the real cure.

## What is left

Restores queue for the lock on the executor's address space: each maps a memory, a stack and its layers, and registers them. In a failover
of 50 programs, threads waited about a second in all for it, which is 20 ms of each restore. A pool of ready instances would remove most of
that. We did not build one.
