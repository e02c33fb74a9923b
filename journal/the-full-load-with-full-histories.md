# The full load with full histories

## The questions

[The last run at full size](the-full-load-with-histories.md) had only young histories and small heaps, because its try with old ones [brought the metadata store down](bugs/the-metadata-store-did-not-recover-from-overload.md). Since then the store's clients, its index, the admission of restores and the rules for silent anchors have changed.

1. Does the metadata store bear the load that brought it down: a rack's programs that each store a checkpoint every 2 s, among 40,000 that stream?
2. What does the loss of a rack cost when its programs have full histories, beside one whose histories are young? Does the leader keep its term?
3. Do heaps of 50 to 100 MB fail over as quickly as small ones?
4. Is every promise still kept, with the leader lost too?

One machine cannot answer these. The collapse came from the sessions of 400 nodes at once, and the 256 machines are [the fewest that carry the load](the-full-load.md#the-questions).

## The answers

**The run failed.** Six minutes after the first start, every journal node's disk was full, and [the whole fleet stopped serving](bugs/the-fleet-stopped-after-the-loss-of-a-rack.md) and stayed so. That happened as the first rack was cut off, but the first nodes were read-only before the cut. By the code, a log is kept for six minutes, and the disks that we chose held less. The last run had ended sooner.
All 60 labs reported a stall as a broken promise, and none verified its heaps. Nor were the histories full: **no program can have had more than 16 points of the 64.**

| Question | Answer |
|---|---|
| 1. Does the metadata store bear the ageing? | **Not shown.** It stayed up, with no election, few new sessions and idle cores. But after 45 s the old programs stored far fewer checkpoints than were due, so that load never reached it. |
| 2. A rack with full histories, beside a young one | **No answer.** A rack of 1,954 programs with short histories failed over, with a median of 0.92 s and a worst of 3.5 s by the leader's count, and the leader kept its term. The young rack was cut off after the fleet had stopped. |
| 3. Large heaps | **No answer for a rack,** since the first had none. 27 were on executors that fell silent by themselves. Their median was that of small ones, and the three slowest victims of those losses were among them. |
| 4. Is every promise kept? | **No.** Every lab stalled for minutes. Whether anything was lost is unknown, and so is what losing the leader costs. |

## The method

It is [last time's](the-full-load-with-histories.md#the-method), with a release build without LTO of `9d549bb8`, default settings, and metadata heaps of 4 GiB. Each of the 24 journal nodes had a disk of 8 GiB. It ran **once,** and took 607 core-hours against a plan of 500. The fleet idled for 160 s of that, because we had not started the labs.

All 40,000 programs had `[history]`. 36,000 had heaps of 2 to 5 MB, and 1,333 of 50 to 100 MB. The other 2,667 were small, and were to be [aged](full-histories-in-a-minute.md) in a nursery of 40 executors, with a checkpoint every 2 s.

| From, s | Course |
|--:|---|
| 0 | The labs start, at a quarter of their pace: 2.0 million events a second. |
| 20 | Ageing, until its time runs out at 229. |
| 232 | 1,943 old programs are moved to the first rack, in 76 s. Then `status` is green but for a move. |
| 328 | The full pace, which reaches 7.7 million events a second. The nursery is stopped, and hands over 676 programs. |
| 364 | `status` first names a read-only journal node. By 377 it names 23 of the 24. |
| 369 | The first rack is cut off, for about 10 s. **By 373 nearly every lab has seen its last second of events.** |
| 397, 417 | A second rack is cut off, and then a third with the leader. Another controller leads from 420. |
| 536 | The labs are killed, having waited 100 s to finish. |

The rig's report needs the labs' own, and none wrote one. So the figures are from the leader's log, the watcher's notes, the machines' counters and each lab's line for each second. **Delays are those of the median lab's median second,** which hides more of the tail than last time's figures did. No single user's stall is known.

## The ageing

The four old apps changed their revision only 13 to 15 times each, which bounds the points. The changes came in four or five bursts of under 3 s, which went back to the first revision, so a program got a point only if it stored a checkpoint just then. Most probably had a few at best. The rig's own count, which is the least of a sample, was 0.
Between the bursts the rig waited for a deploy of the same small module, for up to 114 s. **Why was not traced.**

From 22 to 42 s, each listing showed that about 2,500 of the 2,667 had stored something. From 94 to 117 s, only 224 to 300 had in each 12 s, and never again over 1,101. The plan was 1,333 a second.

| The metadata store | Now | The try that brought it down |
|---|---|---|
| Transactions a second | 900 until the full pace; 2,100 in the 100 s after, and 3,400 once the fleet had stopped | 2,400, and 3,100 at most |
| New sessions in 10 s | 2,248 as the nodes started and 668 as the labs did, then 30 at most; 163 after the journal had filled | Up to 1,800 |
| Elections after the first | None | |
| Snapshots | Two on each node, of 109 to 124 MB, in 1.3 to 1.6 s each | 391 MB, every 25 to 35 s |
| Disk in use at the end | 757 MB | |
| Its cores while programs aged | 22% busy, and 22% taken by their hosts | About three busy on each of two nodes |

There were signs of waiting all the same. At 77 s `status` could not count the checkpoints' copies, and nine deletions got no answer from the store in 5 to 7 s.
The journal's disks filled steadily at about 23 MB a second each, already at a quarter of the pace. **`status` said nothing of that until a node was read-only.**

## What users saw

| | A quarter of the pace, 89 to 209 s | The same, 209 to 328 s | 7.2 million events a second, 346 to 364 s | Aim |
|---|---|---|---|---|
| p50; p99, ms | 47; **317** | 45; **283** | 69; **317** | 50 at p99 |
| The longest delay, s | **4.0** | **3.5** | **3.1**, and **4.7** as the pace rose | 3 |
| The cluster's own moves a second | 9 | 5 | **25** | Under 10 |

Before the cut there were eight evictions that no fault of ours explains, on three machines. Ten machines made 1,283 of the 1,601 moves for want of CPU or memory before the full pace.
No history got a gap while the watcher could tell. But from 346 s, as the nursery handed over, `status` said that some were not being kept, and by 364 s over 1,300.

| From the last heartbeat until live, by the leader, s | Programs | The median; 90%; 99%; the worst |
|---|--:|---|
| The first rack, all old but nine | 1,954 | **0.92**; 1.58; **1.86; 3.52** |
| Last time's first rack, which was young | 2,787 | 0.65; 0.83; ; 4.43 |
| The eight evictions: small and young | 468 | 0.51; 0.66; 1.40; 1.61 |
| Old | 134 | 0.51; 0.61; 0.89; 0.97 |
| Large | 27 | 0.55; 1.93; ; 3.53 |

Being live is not being served: the journal took hardly any writes by then. Of the second rack's 20 executors, four were evicted, after their links had come back, and none of their programs was restored. The third rack's were only suspected.

## Where the time goes

Times count from a phase's cause, and the machines' shares are until 90% had finished. The limits are [the first run's estimates](the-full-load.md#where-the-time-goes), which are for small heaps.

| Phase, and what is counted | Half, s | 90% | Last | Limit | Machines | Computing | Sending | Disk | Waiting: for the host; for work |
|---|---|---|---|---|---|---|---|---|---|
| Starts, by lab | 73 | 163 | 186 | 1.2 | Controllers | 24% | 14% | 0% | 8%; 55% |
| First checkpoints, by program | 82 | 180 | 341 | 35 | Store | 7% | 5% | 1% | 11%; 77% |
| Ageing, for 209 s | Never | | | 128 | Controllers | 22% | 13% | 0% | 8%; 56% |
| | | | | | Metadata | 11% | 6% | 5% | 22%; 56% |
| Moving the old, by program | 35 | 62 | 76 | | Executors | 42% | 11% | 0% | 13%; 33% |
| The first rack: verdict, by lost executor | 0.26 | 0.35 | 0.36 | 0.25 | Controllers | 19% | 17% | 0% | 3%; 62% |
| Seal | 0.36 | 0.56 | 0.57 | 0.26 | Journal | 22% | 10% | 9% | 7%; 53% |
| Its programs' last commit | 0.63 | 3.08 | 3.23 | 0.27 | Metadata | 15% | 7% | 4% | 17%; 57% |
| Restore, by program | 0.92 | 1.58 | 3.52 | 0.30 | Executors | 51% | 11% | 1% | 10%; 28% |
| Standbys again | Unknown | | | 6 | | | | | |
| The last 18 s before the journal filled | | | | | Executors | 49% | 12% | 1% | 10%; 28% |
| | | | | | Anchors, labs and store | 39% | 33% | 0% | 6%; 22% |
| | | | | | Journal | 28% | 17% | 16% | 6%; 33% |

The limit of ageing is 64 checkpoints, 2 s apart. The labs of young programs began 19 s after the others, by design. Checkpoints were seen in listings that were up to 16 s apart.

| An heir's steps for an old program, ms | Fetch | Load | Read the log | Replay | Attach |
|---|--:|--:|--:|--:|--:|
| The median; 99% | 4; 43 | 12; 85 | **233; 1,145** | 6; 47 | 60; 257 |

The leader's ticks were at most 0.25 s apart during that loss, and once up to 1 s before it.

### Why the last were last

| | Cause | How we know |
|---|---|---|
| Starts and first checkpoints, at up to four times last time's | Waiting, and **not traced** | Starts fell from 600 a second to about 90 by 90 s, when old programs' checkpoints had become rare too. Controllers, store and metadata nodes were all over half idle. Last time had no ageing and no large heaps beside its starts. |
| The first rack's median | Reading the log | It took 233 ms for last time's 1, and the other steps were no slower. The journal's nodes were turning read-only just then, so this says nothing about histories. |
| Its last 1% | Restores that were late, and raced | 12 programs were moved for that. No heir's machine had more than three of the slowest. |

## What stands in the way

1. **The journal fills with no warning.** At the full pace a node needs about 16 GB. A full journal [now makes room](bugs/the-fleet-stopped-after-the-loss-of-a-rack.md#the-fix) on one machine, but it is not shown that this fleet would have come back. That comes before any more speed.
2. **The store does far less than is asked of it while its machines idle.** That may be what kept the metadata store up, but first checkpoints, deploys and deletions were all late.
3. **The rig** should stop a run whose disks are filling or whose ageing has failed. Both showed minutes before the first cut. It should also report without the labs' own reports.
4. Questions 2 to 4 need another run.
