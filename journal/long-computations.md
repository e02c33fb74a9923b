# A guest that makes no host call for hours

*This is partly overturned: a guest that computes [can now be saved](bugs/failover-repeats-a-long-computation.md).*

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

## Why a failover still begins it again

Modules of level 2 [no longer do](bugs/failover-repeats-a-long-computation.md). The rest of this entry is from before that, when two fixes had been worked out on paper.

**Save the guest at a loop.** Each loop would test a flag that the host sets when a capture has waited for a second, and unwind through an import that is no host call.
That is sound: such a checkpoint lies between two calls, as records that arrive meanwhile do already, and the [count of steps](bugs/diverged-replay-loops-for-ever.md) shows if it resumes wrongly.
But every loop becomes a site, so every function with a loop, and all its callers, needs a resume copy, with its loops peeled. Modules near the transform's limits on size would be
refused, and every interpreter would compile for longer. The policy would also have to capture a program that has written no chunk. It is the right fix, and too large a change to the
transform to make just before a release.

**Let the standby compute too.** A replica needs no input until its next host call, so it could run ahead from the moment that the span is split. It would be 15 s behind, and would
double the computation's CPU time. And it covers one failover only: the next standby starts from the beginning. A program with a replica can also be neither moved nor checkpointed, so drains would wait for it.

Until then, a guest that computes for long can make any host call now and then, such as reading the clock.
