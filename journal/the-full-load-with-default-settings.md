# The full load with default settings

2027-01-10

## The questions

[The first time](the-full-load.md), the fleet evicted itself unless its timeouts were changed, ran at the full rate for a minute, and verified the heaps of 5 labs in 60.
Since then [the leader's queue](bugs/a-full-fleet-evicts-itself.md), [anchors' handshakes](bugs/an-anchor-never-finishes-a-fleets-handshakes.md) and [the lab](bugs/a-lab-asks-on-after-its-clock-has-stopped.md) have been mended. Each of the first two showed only with 300 executors, which one machine cannot run.

1. Do 300 executors and 60 anchors that start at once, with the default settings, take 40,000 programs and hold 8 million events a second until every program has stored a checkpoint?
2. What does a rack's loss cost then, and is every promise kept? The aims are a p99 of 50 ms while calm, and a worst stall of 1 s.
3. Last time one user's delay was 25 s and growing, on a slow machine, with rebalancing off. Do moves and admission stop that?
4. If all that goes well: what does it cost to lose the leader with a rack, and then another machine?

The cluster is the same 256 machines, which [were worked out](the-full-load.md#the-questions) to be the fewest that can tell. If the defaults fail, the evidence is saved, and the one setting that it blames is changed for a second try.
