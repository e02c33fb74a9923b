# A guest that makes no host call for hours

A guest can be saved only at a host call. Until then, the records that it wrote since its last checkpoint are
needed, and they sit in a log that its whole executor shares. An open span runs to the end of the log, so one guest
that spun kept every later ledger from being deleted. The first answer was to fail it after ten minutes, which
also failed honest work.

| Option | Why not |
|---|---|
| Append its records again, and raise the floor to the copies | Between the two steps a span holds each chunk twice, which older executors take for damage. It must be repeated for as long as the guest computes. |
| Checkpoint before every computation | Nobody knows that one has begun until it is too late. |
| **Close its span, and open another in the same epoch** | The ledgers of the closed span stay, some 30 s of the executor's log, until the computation ends. |

Only the last was built. Once a checkpoint has waited for as long as a tail may be old, the executor reports the
position after the program's last record, and the controller splits its spans there. The new span is empty, like a
sleeper's, so floors pass it. Replay and trimming already knew closed spans, and needed no change.

Two things could have gone wrong:

- **Input would keep the new span from being empty.** A user who typed a byte a minute would pin the whole log again.
  The guest cannot look at input before its next host call, so the executor withholds it until then. Meanwhile
  nothing is acknowledged, and no effect is retried.
- **A checkpoint replaces the latest lineage with one open span.** If one that was taken before the computation were
  adopted after the split, floors would already have passed its records. So the split waits for it.

A failover still begins the computation again from the last host call, and a guest that never makes another now runs
until it is stopped.
