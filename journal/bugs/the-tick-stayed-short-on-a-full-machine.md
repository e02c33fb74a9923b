# The tick stayed short on a full machine

2027-01-10. Found by timing the build against b7b7bdf6, before any release had it.

**How it showed.** `full-executors` with 399 programs ran on a quiet 32-core VM, three times in turn. From 20 to 40 s the new build was worse in everything:

| | b7b7bdf6 | With the pacer |
|---|---|---|
| p50, ms | 36 to 51 | 54 to 75 |
| p99, ms | 84 to 99 | 119 to 173 |
| µs an event | 229 to 253 | 264 to 294 |

The suspects were the pacer, changed words and references, admission, and the marks of turns.

**Cause.** The pacer followed the executor's load, which counts another process's cores only as far as guests wait for them. Three executors shared the machine, and each read 0.40 to 0.48 while 85% of it was busy. So they never had a tick, and an event took 293 to 303 µs.
[An earlier entry](../thin-links.md) had noted this for dozens of nearly empty executors, and we had not thought that three full ones would do it.

The thresholds were wrong too. They lengthened the tick when 81% of the cores were busy, and shortened it below 62%. But [at 75% a short tick is already the slower one](../the-event-path-against-b7b7bdf6.md#what-stands-in-the-way). With the longest tick this load keeps 60% busy, so it would have stepped down and stayed there.

**Fix.** The pacer takes the higher of the load and the share of the cores that anybody uses. It lengthens the tick above 70%, and shortens it below 48%. In the same window, three runs then had a p50 of 39 to 48 ms, a p99 of 80 to 91 and 231 to 245 µs. b7b7bdf6 had 40 to 52, 86 to 98 and 220 to 240 beside them.
What is left of the difference in CPU is in guests and in executors' background threads.

**Test.** `executors_that_fill_a_machine_between_them_get_the_longest_tick_and_keep_it` plays the measured loads.

**The price.** A build that fills a developer's machine now lengthens the tick of a cluster beside it, to no more than b7b7bdf6 always had.
