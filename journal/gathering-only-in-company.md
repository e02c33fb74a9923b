# Gathering only when answers share an executor

**The problem.** One stream alone waited 13 ms for each event, where other systems take 4 or 5. It waited for a [tick](gathering-events.md) that no other answer would join.

| Who decides | |
|---|---|
| Each anchor, by the streams on its link | Needs no message. But with 40 anchors, a full executor has only a few streams on each link, and would lose its ticks just where they save most. |
| The executor, by its rate of events | Gathering lowers the rate that it sees, so one fast stream would turn it on and off each second. |
| The executor, by how many streams it saw in a second | One program that asks for many short answers would count as a crowd. |
| **The executor, by how often consecutive events are of different streams** | A lone answer never takes turns, however fast it is. It needs one counter. |

Only the last was built. Above 100 turns a second, which is about one for each tick, the executor's pings tell its anchors to gather. Three answers at 40 writes a second
reach that, and so do two at 200.

**The price.** A surge is carried without ticks until the next ping, for up to a second. And a simulation has too few answers to reach the threshold, so its executors always gather.

**Figures.** `workloads/lone-stream.json`, replicated, release builds, short runs. The machine had a load average near 200, and other clusters used its disk.

| | p50, ms | p99 | CPU of all nodes, ms an event |
|---|---|---|---|
| 344cd7b9 | 15.2 | 28.5 | 6.9 |
| With this, twice | 6.1, 8.8 | 17.4, 120 | 6.9, 6.6 |
| That, with the cluster's files in memory | 5.2 | 16.0 | 6.3 |

So the wait had saved nothing. **The aim of 3 ms is missed here,** even with no disk. What is left is the journal's commit and the trips through the scheduler. A prototype that gathered nothing had 2.2 ms on a quiet machine.
