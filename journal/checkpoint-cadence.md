# When to checkpoint

*[Holders](holders.md) have overturned this: the store is now written every two or three minutes.*

## The problem

A checkpoint costs a pause, CPU and bytes in the store. Putting it off costs a longer replay after a failure, when dozens of programs
share the survivors' cores.

## The rule

*This is now the rule only for a program whose standby gets no [drafts](drafts.md).*

A program is checkpointed once it has run for 150 ms since the last time, or journaled 2 MB, or its oldest uncovered record is 15 s old,
and never within 2 s of the last. Each limit is cut by up to 30% at random, so that programs that start together drift apart.

Time spent running stands in for the time that replay would take. It errs on the safe side: in the baseline an event cost an executor
224 µs in all, and replaying one takes 50. A harness at 200 events a second was checkpointed about every 3 s.

We kept that, because stall comes first. [On the bench](lazy-or-eager-restore.md), a restore with a tail of 5 s took 82 ms at worst, and
with 10 s, 301 ms. [Halving the interval](image-format.md) costs only 12% more bytes, since most pages that change are new garbage either
way. We did not compare cadences in a full-size cluster.

## Age does not matter

One harness of 100 MB was fed 24,000 events a second for 15 minutes, 22 million in all, and its executor was killed five times in the
first minute and five times in the last. Development build, embedded stores, on a VM at load averages of 100 to 200:

| From the last heartbeat until live, s | |
|---|---|
| New | 0.3, 1.0, 1.9, 5.9, 10.1 |
| After 20 million events | 0.8, 0.9, 1.8, 1.9, 2.5 |

Nearly all of each is replay. At 120 times a real harness's pace, the least gap between checkpoints already holds minutes of its events,
and the two slowest suggest that checkpoints had fallen behind on that busy machine. Fetching and loading, which are what age could
affect, took 27–88 ms when new and 28–63 ms when old. We did not record disk use in that run. [A later one](benchmarks-up-to-0.3.0.md#checkpoints-age-and-sleep) did.

## A wrong guess: every heap was written twice

A chain got a new base when it weighed twice its largest layer. But a heap takes seconds to build, so it arrives in several layers of like
size, and the rule fired with nothing to reclaim. In one run of `crash-at-peak`, 300 harnesses stored 24 GB in 150 s *after* they were built.
A chain must now also outweigh three quarters of the memory, and the same workload stored 12 GB.
