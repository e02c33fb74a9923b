# Drafts as rare as their heir can afford

2027-01-10. It goes with [changed words](changed-words.md) and [references](references-to-text.md).

**The problem.** Most of a real agent's draft is pages that the next holds again, so rarer drafts save bytes and CPU. But an heir replays all that follows the last draft, for every program that it inherits at once. No saving counts if the worst stall gets worse.

**The design.** Once a second an owner tells each standby its rack, how many busy programs that standby would take over, and the cores that they use. The standby answers with one number, how far apart their drafts may be:

    2 × (idle cores × 150 ms − 30 ms for each of the rack's programs) ÷ the cores that those use

A draft is due when the old limit has been reached (30 ms of running, or 2 s), and also the new one (that age, 250 ms of running, or 7 s). So drafts are never more frequent than before, and an heir with no room, no measure or no connection gets the old pace.

The 150 ms are those between the suspicion of a silent executor and the verdict, in which heirs already prepare. The 7 s leave a draft one second to arrive before the standby drops the chunks that it was forwarded.

| Other designs | Why not |
|---|---|
| The answer comes with each draft's acknowledgement | It would be up to 7 s old, just when a first failover has made the heir busy. |
| An equal time of running for each program | Programs that hardly run would waste their shares, unless each one's rate were sent. One age for all needs two numbers for a connection. |
| The controller decides | It would have to tell every executor whenever any heir's load changed. |
| The second standby still gets four drafts merged | Its drafts would be older than the forwarded chunks, and a merge now has to find references again. That code is gone. |

## Figures

In the cluster of [changed words](changed-words.md#figures), with words in both rows:

| For an event | Sent to standbys, KB | Written by holders, KB | Captures, µs |
|---|---|---|---|
| The old pace | 9.9 | 5.9 | 119 |
| Rarer drafts | 5.6 | 4.1 | 61 |

## The first formula made stalls worse

It was the idle cores × 150 ms ÷ the cores used, and took the load's supply less its demand for the idle cores. Twelve SDK agents ran on three executors that shared four cores, beside the old build, through six faults.

| Victims' worst stall, ms | Three kills | Three pauses |
|---|---|---|
| Before | 221, 432, 383 | 345, 341, 387 |
| The first formula | 279, 356, 473 | 434, 456, 514 |

It had two faults. The supply counts a core that another process uses, as long as no guest waits for it, so the kernel's idle time now bounds the figure too. And loading the victims had already taken the whole 150 ms, so that is now charged.

With 45 victims for one heir, the first formula fell to the old pace by itself. Ninety agents at 30 events a second ran on two executors that shared seven cores, and one was killed. The worst stall was 741 ms before and 773 ms after, in one run each, and loading took 550 ms of both.

**The present formula's stalls and bytes have not been measured.** All the figures in this entry are of the first. With few victims it still replays more than the old pace did, by design: up to 250 ms of running, which took about 150 ms. A pause should hide that once loading is quick, but a kill is noticed at once and does not. If the lab shows a worse stall, lower `REPLAY_BUDGET` or the 250 ms in `incarnation/limits.rs`.

## Text that nothing repeats

Sixty `tool-loop-dense` harnesses of 5 to 25 MB ran on embedded stores, from 45 to 107 s. Both builds ran side by side on four quiet cores each, once.

| For an event | Sent to standbys, KB | Written by holders, KB | Captures, µs | Executors' general and background threads, µs |
|---|---|---|---|---|
| Before | 10.3 | 12.0 | 67 | 97 |
| Words, references and rarer drafts | 10.1 | 11.3 | 57 | 83 |

That is 15% less CPU, where the aim was a third. The prototype had a tenth more from two changes that were not built here, because each moves work into a failover and there was no measurement of that:

- **Reused buffers on standbys.** A draft in a file in memory is handed to a worker as it is. One in a reused buffer would have to be copied first, and a program may have 8 MB of them.
- **Direct writes.** They leave holders' files out of the page cache, so an heir would read its victims' pages from the disk. `write_back.rs` therefore stays.
