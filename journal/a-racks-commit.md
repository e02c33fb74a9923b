# A rack's commit, its verdict and its heirs

2027-01-10

## The problem

When [a real rack was lost](losing-a-full-rack.md), saving its 2,700 programs took 0.2 to 0.4 s, of which an independent review could explain a fifth. Heirs got from 21 to 86 programs if the leader went too.
And [with 100,000 programs on 300 executors](control-plane-at-full-size.md), losing the leader and a rack stalled users for 1.2 to 1.4 s, though only 180 of the victims were awake.

**Every figure here is one run,** of a release build without link-time optimisation, on a few cores of a virtual machine whose other cores were compiling. The commit "Trace the leader's steps and a restore's initial pages" times each step of the leader's loop.

## Where a commit's time went

Sixty executors stood in three racks, and one rack had 2,700 small programs with users. The controllers had three cores, and the metadata and journal nodes three more.
The executors had four, which is far too few, so only the leader's part of these runs means anything. `python3 -m sleepers --crowd` sets up the same loss.

| Step | ms | µs for a victim |
|---|---|---|
| Closing spans, and choosing heirs and their next standbys | 51 | 19 |
| Encoding the records | 31 | 13 |
| **The metadata nodes,** for one commit of 2,430 records and 410 KB | **115** | **47** |
| Comparing each with what was saved, and making six orders for it | 28 | 12 |
| Handing the orders to their connections | 7 | 3 |
| From the first seal to the last order | 254 | |

None of these overlap. The seals end close together, one commit is in flight at a time, and all the rest is the leader's one thread. So the metadata nodes had nearly half, and not a fifth. The review's 31 to 98 ms were probably of warm JVMs, and a real failover is the first large commit that they see.
With all nine of those nodes on three cores, the same steps took 680 ms. No function had over 3% of the leader's samples.

## What was changed

| Change | What it gave |
|---|---|
| **One record for many victims** | 1,350 victims took 47 KB, and 3 ms of the metadata nodes. All six such commits of a rack took them 29 ms. That was a development build on a busy machine, whose leader was so much slower that the whole took 490 ms. **A release build's whole has not been timed.** |
| **Standbys wait** until 800 ms after a loss of over 256 programs | Three orders for a victim, and not six. Closing and choosing took 38 ms, and not 51. That includes the next row. |
| A change to a program updates only the indexes that it affects | Not timed alone. |
| Yielding, so that Tokio starts a commit's task at once | **A loss, and reverted** ("Start a commit or a seal at once on a busy leader"). Commits had begun only 0 to 3 ms late, and yielding ran every connection that had orders, for up to 20 ms. |
| **A timer ends a silence,** which begins when the kernel received the last heartbeat | The verdict comes 250 ms after that heartbeat. It had come after 250 to 300. |
| A new leader counts the silence that it saw as a follower | The verdict came 15 ms after the election, and had come after 113. |
| A new leader asks a suspect's standbys which programs they were being sent chunks of | Restores begin before the leader has saved anything, and on standbys that have just said that they are ready. Not timed alone. |
| **A standby that has yet to report counts as ready,** and of two that are alike, the one with fewer restores inherits | With the leader lost, 40 heirs got 54 to 76 programs each. They had got 34 to 121. |
| The cap on an executor's share of a rack holds for second standbys, with a dozen more allowed | With the first standbys' cap, an owner's programs had 22 heirs where they had 18, and each heir reads its log. |
| **Executors' lists of files wait behind ticks** | See below. |

The uneven heirs of the real rack are thereby explained. A new leader restates the first few executors at once, and the rest a second later. Only those few had said that they were ready, so they inherited all that they stood by for.

## The failover's record

The design was a record for each lost log, with its end and its programs' heirs. Every reader would then have had to work out each program's next record, exactly as the leader had, from watermarks and clocks that are not saved.

So the record holds the victims' **whole new records,** which compress well together. The join is then only "the highest epoch wins, and the program's own record if they are equal". It happens where a controller loads programs (`cluster/follower.rs`).
Deleters, keep lists and backups ask the leader's state and never the store, and the lease's checksum covers the record like any other. A record serves whichever victims are next in line for a commit, so keys are still saved in their order.
It is deleted once each of its programs has been written under its own key, by this leader or a later one. No controller leads while it cannot read one.

**The cost still grows with the victims,** by the leader's own 30 to 40 µs for each. To remove that, heirs would have to make their assignments themselves, from what they were given on suspicion. That would say twice who owns a program, and was not built.

## 300 executors

This had 100,000 long sleepers, 10 anchors and 900 users, on 14 cores. With 2,700 users those cores were overrun before any loss.

| Before these changes, ms from the loss | Elected | Evicted | Sealed | Saved | Worst stall |
|---|---|---|---|---|---|
| The first loss | 468 | **3,704** | 3,865 | 3,886 | 3,983 |
| The second | 438 | **1,211** | 1,357 | 1,363 | 1,693 |

So the commit was not the trouble here. The new leader spent 0.6 to 0.9 s on reports before its first tick, which comes only after all of them. A gap of 0.7 s also passes for a pause of the leader, and puts every node in doubt for 2.5 s.
A few batches took 40 to 180 ms each. Executors answer a restatement with a list of the long sleepers that they have files of, which its pacing does not count. Those lists now join anchors' in the queue that waits behind ticks.
**That the lists were the cause is inferred,** from their size and the code, and the run was not repeated afterwards.

**A later attempt to repeat it failed for want of cores.** With the same counts on ten cores, 9.6 were in use before the loss, 7.1 of them by the 300 idle executors. The leader was elected after 0.48 s, gave its verdicts at 4.0 s, and users waited 6.9 s.
That fits a pause of the leader and the doubt that follows, but a starved leader proves nothing about the lists. So the aim of 0.8 s is unmeasured. On [real machines](losing-a-full-rack-again.md), with 80 executors and 2,700 programs, the verdict came 0.04 s after the election.

## Not tried

- A lease that expires after 300 ms and not 500, if executors fell silent with the leader. The election is now most of the stall. Controllers in racks of their own avoid it, but a zone's loss does not.
- Having followers order restores during the election.
