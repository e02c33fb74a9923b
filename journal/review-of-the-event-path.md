# An independent review of the event's path

It covers [the shared page](answers-in-shared-memory.md), [the one I/O thread](one-io-thread.md), [gathering only in company](gathering-only-in-company.md) and
[the generations' new directory](bugs/custody-read-the-whole-index.md). It found no wrong answer, lost message or hang. Most of it was reading, and no mass failover was timed.

## What was changed

| Finding | Change |
|---|---|
| A tick's entry waited for a moment at which every program had looked for its answer. One that was slow to look, or ticks that overlapped, could hold all gathered output for 50 ms, whatever `max_delay` said. A unit test shows it; it was not looked for in a cluster. | An answer that has reached the log waits for the others for at most 3 ms. |
| The journal's third copy trailed by up to 100 ms, for no measured gain. | It is 20 ms again. |
| `benchmarks.cost` cannot find a cluster that 0.3.0's lab starts, and would have counted the lab's children instead. | It refuses, and its help says how to measure 0.3.0. |

## Tests without their safeguards

| Taken out | Noticed |
|---|---|
| A reply's place among the socket's bytes; the seals on the page | Yes, each |
| Waiting until all of a tick have looked; counting turns and not events | Yes, each |
| Waking a helper thread | Yes, by a hang |
| Waking a tick's programs when it ends | Yes, by the simulation |
| Refusing a reply when the page closes while it is being filled | **No,** in three runs: the racing test does not hit a window of nanoseconds. A new test takes the steps in that order, and fails without it. |
| The I/O thread's look at sockets and timers while it is behind | **No.** A new test, with no helper threads, hangs without it. |
| The driver closing the page when it leaves a tick | **No,** by the one simulation test that was tried. The next event or alarm finds the answer, so it is only late. There is still no test. |

## What held, by reading

- **Order.** The page is examined after the socket has been read and before each message is taken, so a later message cannot pass a reply.
- **Wake-ups.** The page is open only while its driver is in a tick, and the driver closes it and polls before it leaves. A worker blocks in a read only while it has no job.
- **Garbage and death.** Each word is copied once, and the length is bounded. A reply that claims a later place holds up only its own worker. A reply outlives its writer, which now has a test.
- **The I/O thread.** Heartbeats have their own, and restores, merges and file writes run elsewhere. It does compress entries, and it reads a layer that could not be put in a file. Those now delay links too.
- **Generations.** Their names cannot parse as claims, no release has written one at the old place, and the documented S3 policy covers the whole bucket.
- **Older tests.** A search found none that depends on the I/O threads, on a lone stream's gathering, or on a worker having no shared page. The three fault tests whose paths changed are as strict as before.

## A memory test that failed once

`saving_a_guest_that_fills_its_room_takes_the_executor_under_three_times_as_much` allows 128 to 383 MiB. It failed at `13a52e7f`, and its output was lost.

| Debug builds | Peak, MiB |
|---|---|
| As it is, on busy cores; on quiet ones | 277, 278, 277; 278, 277, 276 |
| With eight layers and not four | 279, 278; 278 |
| With each heap kept from the disk for 10 s, as [the pacing](pacing-by-the-journal.md) of that commit could | 277, 279; **411, 407** |

So the pacing, which is gone, is the likely cause. The peak moves by whole heaps. A capture for the store does not wait for the last one to leave memory, so there is a third if a write to the page cache
outlasts an upload, its reading back and the next capture. That needs checkpoints seconds apart, as in this test.

**A wrong guess** was that a compaction met an upload and a capture. Making those take turns was built, changed nothing (278 MiB), and was left out.
