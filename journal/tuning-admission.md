# Tuning admission for 0.5.0

2027-01-10

[The benchmark](overload-benchmark.md#the-whole-table) missed its aims for the tail, the capacity and spikes. A tighter admission [met the first](overload-benchmark.md#the-table-for-the-release), but cost Go a fifth of its capacity, and **was taken back before 0.5.0.** [The next attempt](gos-capacity.md) gave the executor less to do.

## Where the cores go

In a profile of Go over HTTP at twice the capacity, guests' own code had 39% of the cores, the rest of their threads 19%, captures 19% and the I/O thread 12%. The search for references in drafts was 5.5% of the whole.
We think that the old build's best comes from large batches and from captures that starve among hundreds of guests. Its p99 there is 1 to 3 s, and a step later it collapses.

## What was tried

Switches (9ca2fb0bc and e74e02dcb) changed running clusters in steps of 15 s, on four cores each. A cell has good turns a second and the p99 in ms. Rigs grew up to a quarter faster during a run, so only neighbouring steps compare, and small gains are noise.

| | Go, HTTP | Python, HTTP | |
|---|---|---|---|
| As it was | 73; 288 and 84; 209 | 26; 363 and 26; 316 | |
| A limit on places, of their recent mean over the load | 79; 219 | 24; 501 | Taken back. It also overshot by 85% in the state machine's test of slow models. |
| With that limit, full at a wait of 90 ms | 82; 174 | 25; 417 | |
| Second run, with that limit: 120, 90 and 150 ms | 112; 219, 99; 158, 116; 363 | 32; 347, 30; 263, 39; 331 | 90 was chosen, and taken back |
| Three woken guests for each core, after a step with five | 90; 219, after 97; 240 | 25; 302, after 32; 363 | Four was chosen, and taken back |
| No program ever sleeps | 0 to 20% more, and 5% as a rule | | Not kept: memory is short as it is. |

The limit came from a trace on two cores. A turn that ends with a collection gives back far more than the next is charged, so up to 12 were let in at once while guests waited 260 ms. A fixed 70 places there gave as many turns, with a p99 of 105 ms for 347. That did not carry over to four cores.

Putting drafts off under overload would give up to 19%. It was rejected on paper, since a failover would then have minutes of work to replay.

## What was taken back

**The shorter wait, four woken guests, and a busy guest that keeps its place** are one commit, 2f55ed03e. They were measured together, once code could no longer change, and the last never alone. The p99 fell to 158 to 191 ms.
But Go's best went from about four fifths of the old build's to under two thirds. Fewer places give captures more of the cores, [as was known](a-queue-for-guests.md#the-queue), and the first run's steps hid the price in their drift. 
So 74034eed reverted all three. 0.5.0 is full at a wait of 120 ms, and wakes five guests for each core. Go's best was then 104 to 115 turns a second, against 134 to 144 for `b7b7bdf6`.

## What was kept

**A request is refused after 1.5 s once the line has stood for 4 s.** Every tenth place went to a request that was late already. On two cores, good turns had been 85 to 91% of those that the tokens account for, and were then about 99%.
It was also meant to end a spike's retries within 7 s. Over HTTP, refusals fell to a third or less after 5 s, but **no spike cleared in 25 s.** The usual load was set to 70% of the best sweep, and during those runs the host left the executors about that much in all, so the aim was not really tested.
Over WebSockets a spike's messages must all be served. At 70%, the backlog of 15 s at 210% takes 55 s of the spare cores.

**An app that yields wakes one program for each core at a time, and starts slow down from a load of 0.5.** Workers are restored at the weight of a preferred guest, and at 0.8 no core is idle. Both have tests of their state machines, and **neither was measured in a storm.**

## What stands in the way

A guest that is always behind has its wait divided among its turns on a core. So 15 guests that each need a tenth of one core read as a wait of 60 ms, while their users are 2 s late. The review's scripts have such guests.
