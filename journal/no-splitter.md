# New owners read the dead log themselves

*This is partly overturned: standbys are now [sent nearly all chunks](forwarding-chunks.md) beforehand.*

## The problem

An executor writes all its programs' records to one log. When it dies, each heir needs a few programs' share of the last seconds.

The first plan had one survivor read the log, split it by program and hand out the pieces, so that the bookies serve it once. That
puts a second machine, a protocol between executors and one more failure to recover from on the path of every stall.

## The choice

There is no splitter, and we did not build one. Each heir reads the tail once, in segments that all its restores share, and drops what
is not its own. The waste is bounded from both sides: checkpoints keep a tail under 15 s, and one executor's programs have their
standbys on at most twelve others.

It also lets an heir read a log that is still open, which is all that a planned move or a suspicion needs.

## Measured

Time that a restore waited for the log, in the baseline's runs on one 32-core VM. There a kill was noticed late enough for standbys
to have read most of the tail beforehand, so these are mostly the last read, which is the one that users wait for.

| | Heirs for each log | p50 | Worst |
|---|---|---|---|
| `crash-at-peak`, one log of 50–60 programs | 4–5 | 13 ms | 20 ms |
| `rack-loss`, four logs of 16–23 | up to 12 | 33 ms | 61 ms |
| `agents`, one log of 167 | 4 | 48 ms | 208 ms |

A splitter would have to make the same read and then pass it on, so at this size it could only lose. When 20 executors die, bookies
serve each of their tails up to twelve times. [That was measured later](ten-times.md#a-racks-failover).
