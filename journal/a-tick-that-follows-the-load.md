# A tick that follows the load

*The pacer [has since](bugs/the-tick-stayed-short-on-a-full-machine.md) got lower thresholds, and counts other processes. [The final figures](the-event-path-against-b7b7bdf6.md) have the other ticks.*

**The problem.** Events [gathered](gathering-events.md) for 12 ms however idle the cores were. That was 11 ms of delay at the median, where a native process adds 0.1.

**The method.** The commit *Try ticks of any length, precise alarms and reads at the tick, behind switches* has every variant, the notes that each node took, and the script.
One cluster was switched between variants as it ran, for windows of 2 s, forwards and then backwards. A cell lists every window. The lab checked every event, and no run broke a promise.

The machine was a 32-core Xeon VM without LTO. The cluster had cores of its own, but compilers overloaded 18 others, [which shows in the tails](the-tail-of-an-event.md). It had replicated stores on a disk in memory,
heaps of 4 to 8 MB and no uploads. Java's compilers are left out of the CPU. One run of 133 Go agents on nine cores is not shown: the kernel left half of them idle while workers queued, and every variant had medians of 13 to 84 ms.

## Where events should gather

80 Go agents at 200 events a second, on seven cores. Natively they took 91 µs an event, twice.

| | µs an event | Of that: guests; I/O thread; anchor; journal | Entries a second | p50, ms | p99 of each second |
|---|---|---|---|---|---|
| As it was | 193, 155 | 98; 17; 19; 10 | 278 | 13.2, 11.3 | 18 to 24 |
| A tick of 2 ms | 236, 239 | 143; 34; 23; 18 | 643 | 3.8, 3.7 | 11 to 14 |
| A tick of 1 ms | 247, 251 | 150; 39; 24; 22 | 913 | 2.6, 2.7 | 9 to 12 |
| No tick, and entries 1 ms apart | 267, 261 | 156; 42; 28; 23 | 970 | 1.9, 1.9 | 8 to 10 |
| **No tick, and entries 2 ms apart** | 245, 244 | 150; 37; 27; 14 | 516 | 4.1, **2.4** | 7 to 17 |

The 4.1 is a disturbed window. In a second run that row had 2.5 twice, at 257 and 259 µs.

**We had planned a tick of 2 ms, and it lost.** It is shorter than the gap between two tokens, so each still wakes its worker, and that is most of the cost. What it saves is entries, and the log can save those by itself.
An event then passes the anchor, the link and the guest *while* it waits for its entry, and not after. That is 1.3 ms quicker for 4% more CPU. On [thin links](thin-links.md) it is cheaper too.

So with room to spare there is no tick. Output from the middle of an answer goes with the next entry, which is 2 ms after the last. A lone answer never meets that limit.

## Following the load

`executor/src/pacer.rs` has four steps: no tick, 4 ms, 8 ms and `max_delay`. Anchors are told at once, and no longer with the next ping.

| Option | |
|---|---|
| A period that is a function of the load | Not built. The load is a function of the period too, and lags by a second, so the two would chase each other. |
| Two states | Not built. They differ by half in CPU, so a band that holds them apart would keep the long tick on an executor that is half idle. |
| **Steps, with a band and a patience** | It steps up above a load of 0.65, and goes to the top at 1. It steps down after a second under 0.5. |

The band is wider than a step usually costs. For a load where it is not, each step down that has to be taken back doubles the patience, up to 64 s. The upper edge is below the 0.8 at which an executor stops taking shed programs.
Tests play it against a model with that lag, at 149 loads. Simulated guests use no CPU, so the simulation's executors pretend to a load that takes them through every step in 15 s.
On a real cluster it has been seen only to step up, on a machine that tests had filled. The figures above are of fixed steps, and 4 and 8 ms have no undisturbed ones.

## The other steps, each by itself

| Step | Measured | |
|---|---|---|
| **Precise alarms** | A tick was late by 720 to 770 µs at the median with Tokio's timer, and by 30 to 40 with a `timerfd`. With 60 anchors, 1,090 against 120. | Kept. A process has one such timer, which rests for 100 µs after it rings. |
| **Reading a fast answer only at the tick** | With the bare relay and a tick of 12 ms, the anchor went from 16.0 µs to 10.4, in six windows of each. With Go, from 18.6 to 11.2. Its wake-ups fell from 0.56 an event to 0.05. The median rose by 0.5 ms. | Kept |
| The same for answers that are slower than the tick, with two empty reads allowed | 17.3 µs against 18.9, at a tick of 2 ms, in the disturbed run | Not kept |
| **An entry as soon as all have answered** | Half of the ticks of 2 ms ended so, after 1.2 ms. Few of 12 ms did: 80 guests on seven cores need the whole 3 ms. | Kept |
| [**Answers in shared memory**](answers-in-shared-memory.md) | Guests and I/O thread together took 38.9 µs with it and 40.2 without, with the relay, in six windows of each. With Go the difference was within the noise. | **Deleted.** It also kept the executor from knowing when all had answered. |
| Urgent output waits for the tick's entry, or 2.5 to 4 ms after the last | 525 entries for 643, and 230 for 306. That is 2 to 3 µs. | Not kept: a first token would wait for 1% of the CPU. |
| Each worker bound to one of four cores | Guests took 123 µs for 143. The p99 was 12 to 27 ms for 11 to 14. | Not kept |

**Reading at the tick** raises the socket's `SO_RCVLOWAT` to 8 KiB, so a download or a close still wakes the anchor. An answer is read so from when one tick has held two of its writes until a tick finds nothing.
That needs no second `epoll`, and costs a slow answer nothing. The price is that the last bytes of a fast answer can wait for a tick, if its server keeps the connection open.

## Not built

**Workers that wake one another on a core.** Linux puts a woken task on an idle core whoever woke it, so a chain needs its workers bound to one. The last row is that without the chain, and [again](packing-workers-on-a-core.md) lengthens the tail.
It would save CPU only while cores are idle: once they are short, the long tick has workers run back to back anyway.

**Tokens that pass no program's task.** In a profile with no tick, the task, its mailbox and its state machine were a fifth of the I/O thread: 8 µs of 245, and about 3 with the long tick. A lane would still have to count chunks,
obey the rate limiter and keep the order with mail, so it could save only part of that, for a second owner of sequence numbers. Another 6 to 15% is `memmove`, from a dozen callers of which none has 1%.

**A wrong guess** was that layers' keys made the executor's messages large. They are behind a pointer already.
