# A soak that judges each figure by its own bound

**The problem.** [The soak](a-soak-of-two-hours.md) could not pass. It allowed the sum of all znodes to rise by 20, though the store's tombstones and the receipts of commands each take about five hours to fill. It took a restarted node's warming up for a leak. So a real leak of 10,000 znodes an hour could not be told from either.

| Option | Verdict |
|---|---|
| Run for eight hours | Nobody would. |
| Fill the two sets before the run | It takes 16,384 commands, and writes behind the store's back. |
| **Shorten them** | Chosen. `DRIFTWOOD_TOMBSTONES_KEPT` and `DRIFTWOOD_RECEIPTS_KEPT` are not in the manual, since fewer help nobody else. |

[`soak_bounds.py`](../benchmarks/soak_bounds.py) has each figure's bound.

| Figure | Judged by |
|---|---|
| Znodes, by directory | A ring, by its size. Any other kind must level off, and so must one that the script has never heard of. |
| The memory and disk of a node that is never restarted | A bound for its role, and it must level off. |
| Those of a node that is restarted | The bound alone. |
| A JVM's resident memory | The bound alone, since Java goes on touching more of its heap. Its live heap, after a full collection, must level off. A slow leak outside the heap would show only in a long run. |

The bounds in MB are for peaks, and are well above the medians of the two long soaks. A figure now counts as growing only if the last quarter has over a quarter of its rise, where a steady leak has half. The visiting labs share one app, whose ten revisions are there after ten minutes.

A run of four minutes, to try the script, made 4,800 tombstones an hour. That is the rate of the earlier soaks' growth.

## What it still lets pass

A second reader found it looser than the old check in four ways.

- Leaked names inside packs add no znodes. Count the store's objects too.
- A leak of one znode for each boot can hide under the bounds of 100 and 200.
- A failure to measure a journal or store node's live heap passes in silence.
- A run of 25 minutes is about a fifth as sensitive to slow leaks as one of two hours.
