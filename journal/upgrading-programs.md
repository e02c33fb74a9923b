# Upgrading a program

*An upgrade now also [keeps its files](files-across-upgrades.md).*

2027-01-01

**The problem.** Harnesses live for days, and nothing about one could change: not its code, its memory limit or its egress rules. Tried as a new user would,
that was the first reason not to adopt Driftwood. Memory means nothing to other code, so the author hands over the state as bytes. The hard parts are the
user's socket, and deciding the matter in one step whatever dies.

## Who repeats the handshake

| Option | |
|---|---|
| The anchor opens a second stream to the new code, and swaps at a message boundary | Our first plan. Every anchor with a user must then pause, agree on a boundary, and learn the outcome, through its own replacement and through partitions. That is a commit protocol among anchors, for a promise that a failover already keeps. Not built. |
| **The program's host does, and the stream goes on** | The host follows the frames' headers in both directions, and keeps each handshake. A stream passes to the new code with its offsets, digests and unacknowledged output, so an anchor sees only a higher epoch attach. |

The price is a copy of each WebSocket's request in the worker and in checkpoints, and a header parsed for each frame. Neither was measured.

**Compression.** A client's message may refer to earlier ones, which new code has never seen. We could keep 32 KiB of inflated history for each connection, but a stock
server has no way to be given it, so the host would have to inflate and deflate for the rest of the connection's life. Instead anchors add `client_no_context_takeover` to
every answer, as RFC 7692 allows. Users' messages are short, and the direction that carries the answers keeps its context.

## The one durable step

| Option | |
|---|---|
| Commit the state, then start the new code from it | It could then refuse, after the old code is gone. Trying it first does not help, as a second run need not go like the first. |
| Checkpoint the new code, and commit that | Users would wait for an upload of its whole heap, and for the store to be up. |
| **Journal the new code's trial, and commit that** | The trial is recorded like any run, in memory. If it passes, its chunks are appended under the next epoch, and one commit replaces the spec and the history. |

| Who dies | Before the commit | After it |
|---|---|---|
| The executor, or either worker | The old lineage is whole. It holds at most a request for the state, on which the next incarnation hangs up. Input that was held back was never acknowledged. | The new lineage is replayed from the module's start. |
| The leader | The next one takes the report for a release, and the command orders the upgrade again. The trial's epoch is skipped, as the log has records of it. | Nothing is left to do. |
| An anchor | Its streams break, in the old code or in the new. | The same. |

The new code has no network on trial. Otherwise an upgrade that is refused could have had effects, made from inputs that are not durable. So code that must reach a server before
it listens cannot be upgraded to. It gets a new unique id, from which its effect keys are made, and its monotonic clock goes on from the old code's.

**Limits and rules** are saved with the next epoch, after an ordinary release. We had expected no more to be needed, but a replay took the egress rules from the spec, so an old
`connect` would have had another result under new ones. They are now journaled, as the memory limit was. So is the order of the synthetic addresses, which a guest may remember.

## Measured

Single runs of `benchmarks/changes.py`, with the tests' build (optimised, with assertions), on a shared machine whose load average was 55 to 85. They show that it works, and are not figures for the record.

| | |
|---|---|
| Ten upgrades with 1 MB of state, a user asking every 2 ms | the longest wait in each: median 42 ms, worst 52 ms |
| 60 streaming harnesses in one roll, while an executor, a bookie and a controller were killed | 4.8 s; worst stall 246 ms; no reconnect and no broken promise |
| 70 s of chaos, with eight upgrades and seven forks among the faults | no broken promise |
| 1,600 simulated seeds with faults aimed at each step | no broken promise. Three failed a check of the simulation's own, which took "there is no executor" for a needless refusal of a fork. |

The roll of 1,000 harnesses has not been run.
