# Mutation testing

2027-01-01

**The problem.** An independent review made the controller trim a log past the fallback's floor, and no test failed. We had broken
[a few safeguards](simulation.md#showing-that-it-can-fail) by hand, and knew nothing of the rest.

`make mutants` runs `cargo-mutants` over the code that decides fencing, gating, lineages and deletion. Each mutant meets the tests of its own
crate only. We did not try the simulation on each: at minutes a mutant, that would take days. So some mutants that count as missed here would have failed
another crate's tests. The figures below are from running it crate by crate, with only the unit tests for the anchor, the executor and BookKeeper.

| Crate | Tried | Did not compile | Caught, or hung | Missed | Missed after new tests |
|---|---|---|---|---|---|
| `protocol`: lineages, the stream | 147 | 12 | 92 | 43 | 15 |
| `controller`: housekeeping, failover, saving, retirements, the lease | 241 | 28 | 159 | 54 | 23 |
| `executor`: the gate, group commit | 63 | 7 | 50 | 6 | 2 |
| `journal`: the seal, chains | 64 | 11 | 52 | 1 | 1 |
| `bookkeeper`: quorum, recovery | 133 | 6 | 115 | 12 | 2 |
| `anchor`: attaching | 14 | 0 | 14 | 0 | 0 |
| All | 662 | 64 | 482 | 116 | 43 |

The last column is from running again only the mutants that are described like one that was missed. For the stream's buffers and the journal, no test was added.

**None was a bug in the code, but these would have been grave,** and each now has a test:

- Deleting a dead executor's log while spans on it were still open.
- Deleting every layer of a program that had failed, which `retry` needs.
- Telling an anchor that a program had gone for good, when its id was a successor's or its record only unreadable.
- Never telling anchors that an executor had been sealed, or an owner that its checkpoint had been saved.
- A lease whose serial never rose, by which a leader tells whether a commit of unknown fate was applied.
- A writer that forgot a bookie's word that its ledger was fenced.
- Forgetting a boot whose log was still needed, and letting a module be deployed while its machine code was being deleted.

**Why those that are left do not matter.**

| Count | What they change |
|---|---|
| 14 | When a stream's buffer is given back to the allocator. |
| 11 | `<` for `<=` or the like, at one instant of a timer, one chore or one byte of a budget. One of these would leave an unclaimed, empty log undeleted. |
| 7 | How often housekeeping runs, sweeps or tries the store, and how long endings are passed on. Each of these is harmless at any time. |
| 3 | Whether a key counts as unsaved. A command now also waits for a commit of its own, which holds its keys unless half a commit's worth is ahead of them. |
| 2 | Nothing: 3 / 2 is 3 − 2, and one more version is read and not used. |
| 1 | The size of a commit. A test that is too slow to run on each mutant catches it. |
| 5 | A digest's text, a polling interval, the estimated cost of a queued entry, a needless look in open ledgers, and whether a retirement is said again. |

**What it cannot find.** It changes operators and results, and never one field for another, so it did not try the very mistake that the review made.
That has a test by hand, `a_live_log_keeps_what_only_a_fallback_needs`. It also showed that `driftwood-bookkeeper`'s tests did not compile by themselves.
