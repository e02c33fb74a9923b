# Keeping a program's history, and reading a turn of it

**The problem.** The journal had all that an agent saw, and was trimmed within minutes. An independent review tried the product as a new author would, and ten minutes after a bad answer nothing could say what the agent had been asked,
or what it had sent to its model. Logs are shared by all of an executor's programs, so they cannot simply be kept: one busy program would keep every neighbour's conversations, and `rm` could erase nothing.

## What is kept

A *kept point* is a `Lineage`, as the refuge is. When a checkpoint displaces the latest lineage, the leader closes that lineage's spans and adds them to the last point, or begins a point with it. An executor then copies those chunks to a *segment*, which takes the spans' place.
So a point is whole at every moment, and every reader takes segments first and spans after. An upgrade, a rewind and a program's end hand over their last lineage in the same way.
Failovers, moves and long sleeps needed no code at all, since they only add spans to a lineage or leave it with none.

| Question | Chosen | Not chosen |
|---|---|---|
| Who decides on a copy? | The leader, for every case. The executor's part is one job with no state. | The owner, which would write a segment before it reports a checkpoint. That saves a commit for each checkpoint. But old code, an ended program and a long sleeper have no owner, so there would be two mechanisms. |
| Where does the copy get its chunks? | From the owner's memory, where they are compressed 64 KiB at a time and never again. Only the rest comes from the logs. | Always from the logs. Each of 130 programs would read three minutes of the log that all share. Standbys could keep them too, which would triple the cost to save a reading after a failover. |
| Where is the list of points? | In the program's record, beside its `History`. It has at most 64 points, of a few segments each. | Inside `History`, which every assignment carries and three places replace. In the store, where the leader could not tell what to delete without reading it. |
| How many objects? | The last segments are merged like the digits of a counter, and one below 128 KiB always is. | One for each checkpoint. An agent that is used now and then has a checkpoint for each turn, and listing 10,000 turns would take 10,000 reads. |
| What goes when it is too large? | The oldest point, with its records. | Only its checkpoint. That keeps more turns, but each would then take over 20 s to read. |
| Where is a point's spec? | In each of its segments. | In the record, where it could take 128 KiB for each point. |

A point takes no more once it has 16 s of replay, an eighth of `size` or an eighth of `keep`. The last is what lets a conversation go with age when an agent computes for a second a week.
The last four checkpoints that are half a second of replay apart are kept as well, since a sleeper has no fallback, and its last turn would otherwise be the slowest to read.

Two things were nearly missed. The audit reads every named layer before a former holder's files or a fallback may go, which would have read a gigabyte at every move and every sleep. So only the scrub reads kept points now.
And a damaged layer blocks those same waits until it is mended, which no holder can do for an old one. So a point that has lost its checkpoint stops naming it. Its turns are still listed, and are replayed from the point before.

The simulation found two more in its first 80 seeds. Ages went by the leader's date, so a new leader whose clock was two hours ahead deleted a history. They now go by the cluster's clock, as lifetimes do.
And the old code's spec was only in the leader's memory until its last segment was written, so a leader's death just after an upgrade made those turns unreadable. It is now [saved with the new one](bugs/old-code-was-known-only-to-one-leader.md).

## Thinning

A record is written twice for each checkpoint, so it holds at most 64 points. At first the oldest went to make room, which ended a history after about 20 minutes of computing.

| Option | Verdict |
|---|---|
| More points in the record | At 300 compressed bytes each, the 3,000 that fit into 1 GiB would make each checkpoint write 2 MB to ZooKeeper. |
| Old points in records of their own, or in the store | The only way to keep both every turn and the bound of 30 s. Followers, backups, the scrub, keys and the one deleter would all have to page through them. Not built. |
| Thin for `size` too | A reading would pass 30 s as soon as a few heaps filled `size`, which the author can raise. So the oldest point still goes for that, as the manifest promises. |
| **Thin for the count** | Chosen. A slow turn is better than none. |

The newest 24 points stay as they are. Of the rest, the two neighbours that are quickest to replay become one, and their segments are joined in the background. No point grows past an eighth of `keep` or of `size`.
So with T of computing in a history, the slowest reading replays between T/40 and T/20. Points of different code cannot be joined, so after 64 upgrades or rewinds within `keep` the oldest still went. [The bound is now the record's size](points-that-are-whole.md). Old points have since [moved to pages](points-in-pages.md), and thinning also counts a checkpoint's layers.

A running program's second review used to replay the moment again, with the program stopped and a limit of two minutes. It now relies on the first.

## The index

| Option | Verdict |
|---|---|
| The worker tells its executor of each call, and the executor writes an index | The plan at first. An heir replays from a draft, so the calls between the last checkpoint and that draft would be lost at each failover, or need a second replay. |
| Replay to list | Up to 20 s for each point. |
| **Journal a note of each call** | Chosen. The index is then a function of the chunks, whoever copies them, and it works without `[history]` too. A replay could not have told a call's duration anyway. |

A note has a call's method, URL and key. Bodies are still never journaled as output.

## Reading a turn

The tap is in the host's streams, and runs only in a replica. For input it looks at what an arrival has added to a stream's unread bytes. Resuming users, a parent's repeated calls and alarms each reach the guest in a way of their own, and that covers all of them, without the repeats.

A WebSocket that its server compresses with a shared window cannot be read from the middle, and Python's `websockets` does that by default. Keeping an inflater in every checkpoint would cost 43 KB for each connection, and time for each token.
So the anchor adds `server_no_context_takeover` to a user's offer, as it already did for the other direction.

## What was measured

A debug build, on a machine with a load of about 100. The three templates took 360 turns each, through 12 kills, 6 moves, 6 upgrades and 6 long sleeps.

| Question | Answer |
|---|---|
| Turns listed with their call | 1,080 of 1,080, with no gap |
| Sampled turns that agreed byte for byte with the user and the provider | 51 of 51 |
| Listing 363 turns | 0.06 to 0.1 s |
| Reading the last turn, and the slowest | 0.2 to 0.7 s, and 4.8 s |
| A program's segments | 3, of 20 to 67 KB each |

Later measurements are [at the end](#what-has-been-shown).

## What is left

- The simulation once could not retire a key beside a long sleeper with a history. It did not recur, and was not explained.
- After a failover or a move, each program reads its last minutes from the old log by itself, in the background. Programs of one heir share that only if they happen to checkpoint together. [That has been mended](reading-a-lost-log-once.md).
- A checkpoint costs two commits of the program's record instead of one, and a record with 64 points is about 60 KB before compression.
- A fork's first point begins at its first checkpoint. A turn that it began before then is listed, and can be read only while recovery keeps its parent's past.
- Turns from before a change of limits are listed under the new revision, back to the last checkpoint.
- A segment is not read back, and is not scrubbed. Its loss shows when it is read, or at its point's next copy.
- Reading the last turn replays up to 4 s of computing, if a sleep has just replaced the drafts with a checkpoint.
- Rewinding a hung program replays seconds of its loop up to four times: two reviews, each of two lineages. Reading the loop's records, as for a diverged program, would save that.

## What has been shown

`benchmarks/history` is the rig. It ran a build with debug assertions, on embedded stores, on 22 cores with a load of 100 to 350, so its times are too long by up to several times.
The three templates ran as `driftwood new` writes them, with only the manifest's address and a workspace changed. They have no tools. The OpenAI Agents SDK for Python and the Vercel AI SDK had one that calls a server and appends to a file.
Each agent took 1,000 turns through ten kills of its executor in the middle of an answer, three of them with the controller, and through five moves, four upgrades, seven sleeps and five `cp`s. No anchor was killed.

| `faults` | Calls, all listed rightly | Turns read, all alike byte for byte | Seconds to read the last, the median, the slowest | Forks, all right |
|---|---|---|---|---|
| Go | 1,000 | 101 | 3.1, 1.0, 7.2 | 12 |
| Python | 1,000 | 101 | 5.2, 2.0, 17.7 | 12 |
| TypeScript | 1,000 | 101 | 1.7, 0.9, 4.4 | 12 |
| OpenAI Agents | 2,002 | 101 | 0.5, 2.2, 13.0 | 12 |
| Vercel AI | 2,002 | 101 | 0.8, 5.9, **39.4** | 12 |
| Go, on two cores of its own | 1,000 | 61 | 0.1, 0.6, 3.2 | 2 |

The turns that were read are the 31 that had a fault, the last, and a random sample. Reading all would have taken hours of replay.

| What was asked for | Evidence | Verdict |
|---|---|---|
| A trace agrees with users and the provider, and has no secret | The table above. The provider repeated the anchor's key in a header of every answer. | Shown for every listing, and a tenth of the bodies |
| A fork before any turn has its heap and files, and sends nothing | The same runs: the first turn, the last, and ten others, half of them with a fault. Each fork was asked a question while it was held, and then released. | Shown for 60 turns |
| Failed and hung agents come back, and `status` names a hung one | `interface/rewinds.rs`, and `known-issues/fixed/hung_agent_is_named_and_rewound.py`, which is the review's script with `rewind`. In `rewinds`, five were rewound at once, twelve times: 0.5 to 1.2 s for the well, and 1.7 to 17 s for the hung. The replay of the loop probably explains the review's two rounds of 32 s. | Holds |
| A rewind is all or nothing, and repeats nothing | The simulation's `Rewinds`, and [a review](review-of-going-back.md#what-held). | Holds |
| Listing 10,000 turns in 1 s, and reading a recent one in 2 | `readings`: 0.16 to 0.22 s, and 0.12 to 0.26 s. | Holds for light turns. Two agents above missed the second, under load |
| No turn takes over 30 s, and a wait shows progress | `readings`, ten random turns of a program that only computes: at most 18 s after 12 minutes, and 29 s after 24. The percentage stood still for at most 9 s. | **Missed** once above, under load, and by design once a history is [thinned](#thinning) far enough |
| Under 5% of an event's CPU | `benchmarks.cost workloads/one-executor.json 30 110 --programs 24 --heap-mb 5-15`, on b39d7478 with replicated stores and a checkpoint every 40 s. The two arms shared four cores. With and without `--history`: 322 and 312 µs, 327 and 338, 351 and 297. The guests' own part, which a history cannot change, differed as much: 124 and 124, 119 and 128, 133 and 116. Divided by that, it adds 3.2, 4.1 and 3.1%. | Likely, but the raw figures are too noisy to prove it |
| Nothing added to a stall | The lab with 16 programs and three kills, three times in turn, on the same build and three cores. Victims' stalls had a median of 178 ms with it and 195 without, and the worst were 293 and 300. | Holds |
| Within `size`, encrypted, in backups, gone with `rm` and age | `retention`: of 120 MB, 58 MiB stayed under a `size` of 64, and a `keep` of 30 s ended after 36. Each run of `faults` found no plain segment, read ten turns from a restored backup, and found no object after `rm`. | Holds |
| Nothing in ZooKeeper for each turn | Turns are only in the journal and the store. Metadata nodes wrote 49 bytes an event against 33, since a checkpoint takes two commits. A program that sleeps after each turn pays that each time. | By design. A million were not run |
| An outage or a loss stops no program, and no gap is shown as whole | [A review](review-of-history.md#what-held), the simulation's `Histories`, and `interface/traces.rs`. The rig found that a history of which nothing was left was listed as empty, with no gap. That is fixed. | Holds |
| Roles, the audit log, text as text, a real browser | `controllers/teams.rs`, `interface/traces.rs` and `browser/turns_page.mjs`. | Holds |
