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
So with T of computing in a history, the slowest reading replays between T/40 and T/20. Points of different code cannot be joined, so after 64 upgrades or rewinds within `keep` the oldest still goes.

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

Not measured: the CPU of an event (the aim is under 5%), stalls, and listing 10,000 turns. For the first, run `benchmarks.cost` with and without `--history`.

## What is left

- The simulation once could not retire a key beside a long sleeper with a history. It did not recur, and was not explained.
- After a failover or a move, each program reads its last minutes from the old log by itself, in the background. Programs of one heir share that only if they happen to checkpoint together.
- A checkpoint costs two commits of the program's record instead of one, and a record with 64 points is about 60 KB before compression.
- A fork's first point begins at its first checkpoint. A turn that it began before then is listed, and can be read only while recovery keeps its parent's past.
- Turns from before a change of limits are listed under the new revision, back to the last checkpoint.
- A segment is not read back, and is not scrubbed. Its loss shows when it is read, or at its point's next copy.
