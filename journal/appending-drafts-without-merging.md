# Appending drafts without merging them: measured, and not chosen

An independent review, made by a model, built and measured this. The code is commit `78e72504`, on top of `b7b7bdf6`, with its experiments in `prototypes/state-path/`. It has no format level, and the tests were not run on it. Each figure is one run.

**The problem.** Keeping standbys current took 209 µs of CPU for an event on `tool-loop-dense`, and no single item but zstd was over a seventh of that. Agents on the official SDKs were worse in bytes: 24 bytes of new text became 12 KB to standbys.

**The idea.** Seal each draft once, at its owner, and have every holder append it to a file, with no merges. On loopback that cost all three holders 18 to 27 µs an event, where today's threads take 129 for that and their other work.

**Why it loses.** Merging is what throws a real agent's drafts away, since the agent rewrites the same few megabytes again and again. This simulates one holder for an hour on recorded drafts. Cells are bytes written for an event, and space as a multiple of one base.

| | `tool-loop-dense` | Python SDK | TypeScript SDK |
|---|---|---|---|
| Merging, as shipped | 6,405 · 3.7 | 1,961 · 8.3 | 2,676 · 8.7 |
| Appending, and cleaning the emptiest file | 7,550 · 3.7 | 9,777 · 3.0 | 10,453 · 3.9 |

It would also need a cleaner, an index that survives a crash, and a way to give a worker only its own bytes.

**Our wrong belief.** We had concluded that nearly all of a draft is new text, so that no schedule could save much. That was true only of the lab's harness, whose text comes from a random generator. Merging 30 s of its drafts leaves 63% of the bytes, and merging a real agent's leaves 9 to 18%.

**What does pay** is to change what a draft holds. Each row is one change by itself, in bytes of drafts for an event.

| | `tool-loop-dense` | Go SDK | Python SDK | TypeScript SDK |
|---|---|---|---|---|
| As shipped | 6,036 | 7,470 | 7,180 | 9,691 |
| zstd at level 1, for twice the CPU on the first | 5,186 | 5,653 | 7,994 | 7,347 |
| `free` clears its memory | | | 6,611 | 10,656 |
| The XOR of changed 8-byte words | 5,141 | 6,492 | 2,161 | 4,374 |
| References to the last 4 MB of text | 4,567 | 3,036 | 2,002 | 5,797 |
| A draft every 2 s | 5,406 | 5,745 | 4,828 | 5,017 |
| Words, references within one draft, and 2 s together | 3,841 | 1,721 | 910 | 1,881 |

In a cluster, words, rarer drafts and reused buffers together took the SDK agents from 12.1 to 5.2 KB an event, and their captures from 110 to 54 µs. Replays grew from 2–39 ms to 16–204 ms, which would show in a rack's failover, so the interval has to follow what the heir can replay.

**The decision.** Keep holders, chains and merges. Make drafts smaller and rarer, and measure that on agents whose text comes from users and tools.
