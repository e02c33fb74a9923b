# Letting events gather

*One part is overturned: an answer that streams alone [no longer waits](gathering-only-in-company.md), and the tick now [follows the load](a-tick-that-follows-the-load.md).*

2027-01-01

## The problem

Each token woke a worker, and on a thin load paid for a journal entry and three syncs by itself. An independent review found that
the bookies took 250–300 µs an event there, against 24 when saturated. Its experiment put everything on a 15 ms tick and halved the CPU,
but first tokens waited too, and it needed synchronised clocks.

## Where to wait

- **In the executor's group commit.** That saves entries, but every token still crosses the link and wakes its worker alone.
- **In the anchor.** Tokens of one answer become one frame, one wake-up and one record. The executor then gets all programs' events
  at once, so its group commit makes few entries without being told anything.

We built only the second, since it includes the first. The anchor gathers for `max_delay` less 3 ms, which it leaves for the commit.

## What waits

Only the middle of a long answer. A user's input never does. Nor do the first four writes after the program has last spoken on a stream,
which hold the head and the first events; nor the end of a stream, which comes with a tool's result; nor 8 KiB, so downloads are not paced.

The anchor does not parse answers, so this is a guess from their shape. A result that arrives late on a stream that stays open waits
like a token, and so does the first text of a model that sends more than three empty events.

## Keeping in step

An executor hears from many anchors, and gains most if they all send at once. It already pinged each of them every second. Now it pings all at the same
instant, and each counts periods from the latest ping. They are in step to within the difference of their latencies, with no new message and no clock.

## One entry for each tick

We were wrong that the executor need not be told. The first worker to answer a tick set off an entry, and the others followed in more. So the anchor now marks
what it has gathered, and output that only such input caused waits 1.5 ms for company. A first token, or any output of a program with `"0ms"`, still
goes at once, and takes along whatever is waiting. Nor does a draft force an entry any more.

Each event also caused two wake-ups for nothing. When one end of a Unix socket reads, the kernel wakes the other, if that is blocked in a read or is
watching for room to write. Workers now wait in `poll`, and the executor watches for room only when it has none.

## Figures

Single runs of `one-executor` on eight cores, with replicated stores. They predate
[the executor's extra threads](a-process-for-each-program.md#a-wrong-guess-one-thread-would-carry-all-events), so the delays are mostly that bottleneck's.

| CPU, µs an event | `"0ms"` | `"15ms"` |
|---|---|---|
| 15 s, with 2 MB heaps | 232 | 180 |
| 65 s, with full heaps and their first checkpoints | 263 | 228 |

That is far from the review's halving, which also put off drafts and sleep. The curve of CPU against delay is still to be drawn.
