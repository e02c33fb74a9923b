# Thin links

**The question.** The full fleet has 60 anchors and 300 executors, so a link carries two programs. An earlier run with 40 nearly idle anchors had them take 73 µs an event, against 26 for one.
If that held for busy anchors, placement would have to keep each executor's programs on few of them.

**The method** is that of [the tick](a-tick-that-follows-the-load.md), with the bare relay at 200 events a second, and two programs on each thin link. One machine cannot keep both ends of such links busy, so each end was measured by itself.
Cells are µs an event, in two windows of one run. Those of one link are from several runs, with 80 to 133 programs.

| | The old tick of 12 ms | That, as it is now | No tick |
|---|---|---|---|
| **An executor's I/O thread,** with one anchor | 13 to 16 | 13 to 14 | 39 to 41 |
| With 60 anchors | 18, 18 | 18, 17 | 28, 27 |
| **A busy anchor,** with one executor | 16 to 19 | 10 to 11 | 29 to 31 |
| With 40 executors | 20, 24 | 21, 20 | 20, 21 |
| **60 nearly idle anchors** | 59, 59 | 39, 39 | 72, 70 |

With no tick the thin runs were short of cores, so their threads found more work at each wake-up. They show only that thin links cost no more there. The idle anchors took 88 and 84 µs with a tick of 2 ms.
The executor with 60 anchors made 265 entries a second, as it does with one, so its anchors do keep in step.

**What follows for placement: nothing.** The 73 µs were the price of waking an idle process, and a busy anchor does not pay it. With room to spare there is no tick for a thin link to spoil.
Near the limit thin links cost about 14 µs an event, 10 at the anchor and 4 at the executor. That is under a tenth of a Go agent's event, and about 1% of a Python agent's.
To save it, a user would have to reach the anchor of its program's executor, which a load balancer does not know, and an anchor's death would fall on few executors.

Give anchors a core for each 40,000 events a second, and prefer few busy ones to many idle ones.

**Not measured:** 300 executors, since 40 filled the six cores that there were, and TLS on the links.

**A limit that this showed.** Those 40 executors each read a load of 0.015 on a machine that was full, because each had only two guests to wait. So they would keep their short delay's higher cost,
and there it gave a median of 30 ms against 9. Executors that share cores with many others, and have few programs each, did not lengthen their ticks. [They now do.](bugs/the-tick-stayed-short-on-a-full-machine.md)
