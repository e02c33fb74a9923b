# The full load with histories

## The questions

[The last run at full size](the-full-load-with-default-settings.md) had no `[history]`, which every template turns on, and heaps of 2 to 5 MB. Since then seals, heirs' reading, the choice of heirs, moves and the saving of histories have been changed, each measured on one machine.

1. What does a rack's loss cost at 40,000 programs and 8 million events a second, with default settings and `[history]`? The aims are a median stall of 0.6 s, 1 s for 99% and 1.5 s at worst. One loss tells little on machines whose hosts take their time, so three racks go in turn, and bystanders' stalls stand beside the victims'.
2. What does it cost to lose the leader with a rack? The aims are a median of 1 s, and 2 s at worst.
3. Do full histories and heaps of 50 to 100 MB stay within a fifth of that, and does the leader keep its term?
4. Does the calm fleet make under 10 moves a second, with no wait of over 3 s?
5. Is every promise kept?

One machine cannot answer these. Twenty seals at once, 280 heirs that read from the same journal nodes, and moves among 300 executors whose speed keeps changing all need the 256 machines that [were worked out](the-full-load.md#the-questions) to be the fewest that can tell.
