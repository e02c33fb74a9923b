# A seal with one metadata write in a row

2027-01-08

## The problem

An independent review traced the best failovers: 0.25 s to detect, and then 60 to 150 ms for the seal, or up to 370 on a busy host. A fence takes one
round trip and one sync, so the floor is about 5 ms. `benchmarks/stall.py` showed 94 and 111 ms for the two logs of a rack (release build of 67907d9, a busy machine).

The code seemed to have three writes. But every `get` of the metadata store begins with an empty write, which is what makes it linearizable.

| Step | Waits for a quorum's disks, before | Now |
|---|---|---|
| Read the chain | 1 | 0: one server's word is enough for a first compare-and-swap |
| Freeze it | 1 | 1 |
| Fence and close its two open ledgers | 1, and a sync on the bookies | beside the freeze |
| Read where the ledger starts | 0, but two more round trips | beside the fence |
| Read the chain, and write the ledgers' ends into it | 2 | 0: left to repair, trimming, or a reader who needs it |
| Assign the programs | 1 | 1 |

## Why the fence is as strong

The end is a function of two things that never change again: the frozen chain's open ledgers, and their closed lengths. The order in which they become final does not matter.
If the first read was stale, or the writer linked a ledger meanwhile, the compare-and-swap fails, and whatever the frozen chain really has is fenced.

What the order does change: a writer can now be fenced by a sealer whose freeze then fails. That needs a metadata store that answers `sync` and takes no write, just as a live executor is wrongly evicted.
Its programs then wait for the metadata store, where they might have run on.

## Options

- **One record for the dead log, in place of one for each victim.** Not built. The commit for 16 victims took 5 to 8 ms, and every reader of a record would have to join two.
- **Close the ledgers in the assignment's commit.** Not built. It would leave as many writes in a row, since the freeze is one, and tie the controller to BookKeeper's metadata.
- **Look the ledgers up on suspicion.** Not built then: three round trips with no disk in them. It [has been since](what-an-heir-waits-for.md#looking-ledgers-up-on-suspicion).
- **Settle in a background task.** A leader that died would still leave that to the next, so repair has to do it anyway.

## A wrong guess

We thought that readers need no settled chain, since they read live logs too. The contract's tests disagreed: a read past the end said "unavailable" where it must say "missing", and one
beyond a hole returned an entry that the seal had left out. A reader of an unsettled chain now uses only its first open ledger, and settles the chain if that is not enough.

What it gains is in [the stalls that are left](the-worst-stall.md).
