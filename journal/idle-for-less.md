# What an idle cluster spends, and what a journal entry costs

2027-01-01

## The problem

A replicated cluster with no programs used a quarter of a core. On a thin load that was a fifth of the budget for each event.

We read each thread's time and wake-ups from `/proc/*/task/*/schedstat`. The cluster woke 3,200 times a second, at about 80 µs
each on this VM. No function stood out in a profile, so the only lever was to wake less.

| Three executors, two anchors | Before: ms of CPU a second | wake-ups | After: ms | wake-ups |
|---|---|---|---|---|
| Metadata nodes | 96, 112 | 1,255 | 16, 13 | 149 |
| Controllers | 59, 47 | 838 | 20, 18 | 204 |
| Executors | 66, 50 | 681 | 38, 35 | 425 |
| Journal nodes | 31, 36 | 208 | 27, 21 | 197 |
| Store nodes | 10, 15 | 150 | 6, 4 | 58 |
| Anchors | 9, 7 | 80 | 5, 5 | 62 |
| All | 270, 266 | 3,212 | 112, 95 | 1,095 |

Those are two samples each of debug builds, on a shared 32-core VM at load averages of 21 to 74. A release build took 95 ms at a load of 48.
**The aim was 50, and is missed.**

## What changed

- **The lease.** The leader rewrote it four times a second, and each follower's read began with a quorum write too. Now the leader answers
  each follower's message with its word that commits are going through, and while that goes on nobody touches the lease but once in 5 s.
  Out of contact, both act as before, so two controllers that reach the store and not each other still do not depose one another.
  A frozen leader was replaced after 1.3 to 1.5 s in five tries.
- **ZooKeeper's clients** each pinged three times a second to notice a frozen server within one, and a process has up to seven of them.
  Now a request that takes 50 ms is followed by a trivial one. If that is unanswered for 200 ms, the other servers are asked for a session,
  and the first answer wins. A process's sessions share the verdict.
- **ZooKeeper's leader** pings twice a tick. Two ticks of 500 ms make the same second as ten of 100.
- **Vitals** come every 250 ms and not 100, which is how often they change. They can then no longer stand in for lost heartbeats, so the
  leader asks for more after a single tick without one.
- **Checkpoints' records** share a commit every 500 ms and not 50.

## What is left, and why

Heartbeats are 17 ms of it, and the entry that an idle log gets twice a second about 20, mostly in the bookies. Both are how a failure is found in
time. Anchors still report every 100 ms, because their silence helps the leader to see that it is the one that is cut off.

At 300 idle executors (a release build, embedded stores, one machine at a load of 50), the leader took 0.23 to 0.29 cores in three samples
and each executor 7 to 8 ms a second. No datagram was dropped, and nobody was suspected.

## What it costs

- A leader that loses the metadata store, and nothing else, notices at its next commit or within 5 s, and not within 250 ms.
- A failover that finds its metadata follower frozen took 0.42 and 0.43 s (0.87 before sessions shared the verdict), where the pings took up to a second.
  But that is now paid up to 7 s after the freeze, and not up to one.
- A bookie is resident in 50 MB more, and costs a quarter more in its first half minute.

## After a power cut

With every store node and executor killed and started again at once, under nine small programs, users stalled for 5.2, 5.9 and 6.6 s (a release build, at
load averages of 20 to 42). All but 0.1 to 0.5 s of that is the servers' own start: about 2 s until ZooKeeper has a quorum, and 2.5 to 4 more until the
last bookie serves. The page cache was warm and no write was lost, so this does not show that the 13 to 15 s seen on separate machines is gone.

## A journal entry

An entry passes through three threads of each bookie, and on a thin load their caches are cold each time. Over half of the time was in
compiled Java, spread over hundreds of methods. We had [turned the optimising compiler off](why-bookkeeper.md#cpu-goes-to-syncs-not-bytes) on the
strength of a bookie's first 24 s.

Seven bookies ran side by side for five minutes, each sent the same 400 entries of 600 bytes a second over six connections. This is one run, at load
averages of 50 to 110, in µs of CPU an entry.

| | First 30 s | Median of the other nine | Resident MB |
|---|---|---|---|
| As it was | 295 | 408 | 126 |
| Huge pages, and no pools of small objects in Netty | 267 | 354 | 133 |
| **And both compilers** | 370 | **282** | 177 |
| The optimising compiler alone, from 2,000 calls | 468 | 303 | 191 |
| That with huge pages and no pools | 433 | 263 | 191 |
| And one I/O thread | 428 | 248 | 188 |
| Or else with no sync thread: the log opened with `O_DSYNC` | 388 | 243 | 177 |

We took the third, which saves 31%. With the optimising compiler alone, a fence would run in the interpreter until its two thousandth call. One
I/O thread would cap a bookie that does TLS for hundreds of executors. `O_DSYNC` needs BookKeeper's own sync turned off, so that durability would
rest on our plug-in being loaded, which is too much to risk for 8%. `O_DIRECT` made a bare write and sync only 7% cheaper.
