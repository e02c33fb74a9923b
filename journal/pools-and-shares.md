# What a token, a guest or a user can fill through a command

**The problem.** Each command of 0.5.0 had chosen its own limit, in items, first come first served, or had none. An independent review took [executors](bugs/one-teams-replays-shut-out-the-others.md), [the leader's memory](bugs/a-listing-took-gigabytes.md) and [its threads](bugs/a-users-text-hung-the-api.md) from every team with one team's token.

## The list

There are two rules. **Three quarters** of what the others have left is for what is refused at once (`protocol/src/share.rs`). **Half** of it is for what waits for its turn (`net/src/fair_queue.rs`).
Anchors' pools and programs' own limits are not filled through commands, and are in [the manual](../docs/reference/limits.md).

| In a controller | Filled by | Bound | Share | Beyond it |
|---|---|---|---|---|
| Bodies of over 64 KiB, with their copies | `deploy`, `cp`, `backup restore` | 4 GiB; 1 GiB for an upload, 2 MiB for others | half, by token | waits 20 s, then 429 |
| Large answers that a follower passes on | any `GET` | the same pool | the same | 429 |
| Checkers, and compilers | `deploy` | 4 processes each, of 2 GiB and 64 bytes for each byte of input | half, by team | waits, holding its body's room |
| A module's tree of files, here and in each zygote | `deploy` | 250,000 files and 50,000 folders, about 100 MB | for each module | refused |
| Answers of over 64 KiB, counted 16 times for their copies | `trace` | 512 MiB, and 8 | half, by app | waits up to 60 s |
| Commands under way | all | 1,024, and so 64 MiB of answers' first pieces | three quarters, by team | 503 |
| Steps of `cp` | `cp` | 8, each of one batch | three quarters, by app | asked again |
| Shared secrets | `secret set`, `deploy` | 256 KiB | three quarters, by team | refused |
| Their fingerprints | `secret set`, `secret rm` | 256 KiB | 256 for an app; the app with most gives way | old turns are refused |
| A program's secrets, and their fingerprints | the same | 32 KiB, and 11 KB | for each program | refused; the same |
| Revisions | `deploy` | 10, in 704 KiB | for each app | the oldest go |
| Names with only tickets | `ticket` | 1,000,000 | three quarters, by app | refused |
| First requests that wait | users | 16,384 | three quarters, by app | 503 |
| The audit log | all | 4 rings of 16,384 entries, each under 2 KB | three quarters, by token | its own oldest go |
| Events | all, and guests | 2,048 of 1 KiB | none; no limited token reads them | the oldest go |
| A guest's words in a refusal or a failure | guests | 16 KiB, and 512 bytes for a name | for each program | cut |

| In an executor | Filled by | Bound | Share | Beyond it |
|---|---|---|---|---|
| Replays, listings, and answers that are not yet fetched | `trace`, `fork`, `rewind`, `rollback`, dry runs, a sleeper's `logs` | a quarter of its memory, and 8 | half, by app; three quarters and 24 for urgent ones | waits while its caller does |
| Traces that wait | `trace` | 256 descriptions of a past | three quarters, by app | 429 |
| Reviews and dry runs that wait | the others | the leader's 1,024 commands, and a rollout's pace | as those | never refused here |
| One listing | guests' calls | 8 MiB and one turn, which has 1,000 calls | within its place | `more` |
| One transcript | users, guests and servers | 16 MiB, and as much again once it is decompressed | within its place | `incomplete` |
| What a dry run hands over | guests | 512 MiB, and 128 KiB for each survey | within its place | refused |

## What is still not bounded in bytes

- **A replay's size is an estimate:** the most that the program has had on this executor, or three times its stored layers, up to its `memory`. A sleeper whose heap compresses very well is undercounted, and then only the four places of its app bound it. Counting each at its `memory` is exact, but the default is 1 GiB. On an executor of 4 GiB or less, every replay would then run alone, and one team's would again stop all others.
- **A replay unpacks whole segments,** and a review all the records of one lineage. A point ends at 32 MiB compressed, but nothing bounds how well that compresses.
- **The new code of an `upgrade`** runs beside the old, one for each program. It counts as programs' memory does, and not in this queue.
- **Connections with a valid token** are not counted. Each may have 64 KiB of head, as much of body, and one page of an answer.
- **Each app's revisions and modules** are bounded, but a token that is not limited to some apps may make any number of apps.

## One queue for replays

| Way | Why or why not |
|---|---|
| A semaphore for each kind of replay, with a share for each app | Three limits whose sum nobody has chosen, and none in bytes. |
| A queue in the leader | It knows who waits, but not what an executor has in memory. A new leader would not know what is running. |
| One queue on each executor | Chosen. |

Nothing can be taken back once it runs, and a replay may take minutes. So an app's ordinary work gets half of what the others have left, and not three quarters. That leaves the next team a place at once, and leaves the app room for its own urgent work: a rollback's reviews, the review for which a program has been stopped, and `logs`. Urgent work is never refused.

Owners with equal holdings take turns. Ordering them by their oldest request was the first idea, and would let eight long lines starve a ninth app until they were empty. While an app that holds nothing waits, those that hold anything get no more, or a large replay would never fit.

**Calling work off.** An order to cancel can be lost, and a new leader knows nothing of its predecessor's. So the leader states a level: each second it names what is still wanted, and an executor drops what has gone unnamed for 5 s of its own ticks. It says so when it does, in case the leader was only slow.
An order that has waited may name a checkpoint that has been deleted since. If it then cannot be read, it is asked for again, and not refused.

## Measured

The review's scripts, once each, on a debug build and a busy machine:

| | 0.5.0 | Now |
|---|---|---|
| Another team's `start`, after 16 traces of a hostile text | no answer in a minute | 0.1 s |
| Another team's dry run, beside 32 that hang | 98 s | 0.1 s |
| An executor of 1 GiB, after 40 forks whose callers leave | 2.5 GiB | 220 MiB |
| The leader, with eight large listings | over 1,000 MiB | 47 MiB |
| The leader, after an upload with a deep path | 2 GB | 16 MiB |

The time that a rollback of 1,000 programs takes through the queue has not been measured.
