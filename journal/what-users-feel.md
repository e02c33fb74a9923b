# Metrics of what users feel, and alerts that mean something

## The problem

In an independent review of 0.3.0, users stalled for 1.6 s while the only figure of delay, the journal's mean wait, read 0.34 s. No metric had an app.
The one recommended alert, on the count of problems, fired in 53% of samples at 15 starts a second.

## Added delay

An anchor sees input go in and output come out, but not which caused which.

| Option | What is wrong with it |
|---|---|
| From the oldest unanswered input to the next output | A model's thinking, which the program does not pass on, counts as seconds of delay. And in a steady stream with 50 ms of delay and an event every 10 ms, it reads 10. |
| From the newest input | Reads 10 in that stream too, and hides a slow sync altogether. |
| In the executor, from a frame's arrival to the sync | Leaves out the gathering at the anchor, which is most of the delay, and both trips on the link. |
| **A probe behind one input in 23** | Chosen. The executor sends it back through the output gate once the guest has had that input. It costs two messages of a few bytes for each sample. |

The sample is by count and not by a timer, since the first input after a timer is the one that waits longest for the link's tick.

## Stalls

A stall ends at the next attach. Its start is harder: a silent executor is replaced 0.3 s after it stopped, and that wait is most of the stall. We take the first input that no frame has followed,
but no earlier than the last message on the old link. Without that bound, an input that needed no answer would turn an hour of idleness into a stall.
A user who sends nothing and awaits no model is not counted, even if the program had been speaking on a timer.

## Problems

A grace period would have hidden a stuck start among the ordinary ones, and changed what green means. So each problem has a kind, each kind one severity, and the rules say for how long each must last.
A start that is stuck has a cause, which is a problem of another kind. One gap is left: a standby that never fills looks like many that fill quickly, and is only `info`.

Every kind is always on the page, at zero if need be, so 0.3.0's advice to alert on `driftwood_problems` or its absence still works.

## `top` and logs

Executors report the programs that are awake every two seconds. Asking them on demand would have needed a waiter for each, and an answer for one that is silent.
Storage by app is a running sum, so `top` by app scans nothing. By program it pages, as `ps` does.

Times are kept beside the console's bytes and not in them, so offsets and the default output are as before. A level-1 checkpoint has none, while a replay of the journal
that led to it would have made some. The fixtures' test caught those two states differing, so times begin with a program's first incarnation of this release.
