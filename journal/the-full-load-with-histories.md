# The full load with histories

## The questions

[The last run at full size](the-full-load-with-default-settings.md) had no `[history]`, which every template turns on, and heaps of 2 to 5 MB. Since then seals, heirs' reading, the choice of heirs, moves and the saving of histories have been changed, each measured on one machine.

1. What does a rack's loss cost at 40,000 programs and 8 million events a second, with default settings and `[history]`? The aims are a median stall of 0.6 s, 1 s for 99% and 1.5 s at worst. One loss tells little on machines whose hosts take their time, so three racks go in turn, and bystanders' stalls stand beside the victims'.
2. What does it cost to lose the leader with a rack? The aims are a median of 1 s, and 2 s at worst.
3. Do full histories and heaps of 50 to 100 MB stay within a fifth of that, and does the leader keep its term?
4. Does the calm fleet make under 10 moves a second, with no wait of over 3 s?
5. Is every promise kept?

One machine cannot answer these. Twenty seals at once, 280 heirs that read from the same journal nodes, and moves among 300 executors whose speed keeps changing all need the 256 machines that [were worked out](the-full-load.md#the-questions) to be the fewest that can tell.

## The answers

**With `[history]` on, the fleet carried 40,000 programs at 7.9 million events a second, lost four racks and its leader, and broke no promise.** All 60 labs verified every heap, and no history got a gap.
**The median victim of a rack waited 0.52, 1.29 and 0.62 s,** where it had waited 1.7. That meets the aim once in three. The worst waited 4.9, 3.3 and 2.1 s, where it had waited 7.0, so every aim for the tail is missed. Losing the leader too is no quicker than before.

**Question 3 has no answer.** The try that was to fill histories and carry large heaps [brought the metadata store down](bugs/the-metadata-store-did-not-recover-from-overload.md) before any rack was lost.

## The method

It is [last time's](the-full-load-with-default-settings.md#the-method), with a release build without LTO of `29b98d5d`. Metadata nodes had heaps of 4 GiB, and the store had 76 nodes, 60 of them on the anchors' machines. Both tries ran on the same machines, **each once,** and took 615 core-hours against a plan of 500.

| Try | Programs | Course |
|---|---|---|
| 1 | 34,600 with heaps of 2 to 5 MB, and 5,400 of 50 to 100 MB, all with `[history]` | At half the pace, 2,960 of the large ones were [to get 64 points each](full-histories-in-a-minute.md), and all were to be moved to two racks. After seven minutes they had 3 or 4 points, 1,108 moves had been made, and `status` said that no controller led. We gave up. |
| 2 | From empty disks, 40,000 with heaps of 2 to 5 MB, all with `[history]` | The full rate from 16 s. Racks were cut off at 76, 117 and 157 s, and the leader with a fourth at 197. The first three came back after 10 s, and the cluster refilled them by itself. The end was at 227. |

So the histories of the second try were young. It was also shorter than last time's, with only 60 s at the full rate before the first loss, and other machines than last time's. A cut takes the machines up to a few seconds to apply.

## What users saw

| Stalls, s: the median; 90%; 99%; the worst | Victims | Their stalls | Bystanders' | Last time | Aim |
|---|--:|---|---|---|---|
| The first rack | 2,787 | 0.52; 0.89; **2.52; 4.90** | 0.17; 0.47; 1.04; 3.75 | 1.68; 2.08; 4.18; 6.97 | 0.6; ; 1; 1.5 |
| The second | 2,495 | **1.29**; 1.63; **2.24; 3.34** | 0.19; 0.51; 1.18; 2.44 | | |
| The third | 2,601 | **0.62**; 0.96; **1.60; 2.11** | 0.19; 0.56; 1.02; 3.78 | | |
| The leader and a rack | 3,234 | **2.14**; 2.35; 2.99; **3.42** | 0.18; 0.45; 2.61; **26.9** | 1.94; 2.66; 3.89; 4.87 | 1; ; ; 2 |

A stall counts if it was under way at the loss or began within 2 s. The leader kept its term through the first three.

| | Before any loss, 19 s | Between the losses | Last time, calm | Aim |
|---|---|---|---|---|
| p50; p99; p99.9, ms | 77; **605**; 1,341 | 81 to 98; 561 to 685; 1,101 to 1,429 | 64; 331; 746 | |
| The longest wait, s | **5.3** | **6.5, 8.8, 19.5 and 12.0** | 10.8 | 3 |
| Moves a second | **31** | 87 to 115 | 65 | Under 10 |
| Evictions that no fault explains | 0 | 3 in the whole try | 42 in 371 s | |

**The calm p99 is nearly twice last time's.** Histories, store nodes beside the anchors, executors that now stay longer near their limit, and other hosts all differ, and we cannot tell them apart.

## Where the time goes

Times count from the last heartbeat, and the machines' shares are until 90% had finished. The limits are [the first run's estimates](the-full-load.md#where-the-time-goes).

| Phase, and what is counted | Half, s | 90% | Last | Limit | Machines | Computing | Sending | Disk | Waiting: for the host; for work |
|---|---|---|---|---|---|---|---|---|---|
| Starts, by lab | 49 | 57 | 72 | 1.2 | Controllers | 32% | 14% | 0% | 3%; 51% |
| First checkpoints, by program | 43 | 68 | 92 | 35 | Store | 9% | 7% | 2% | 10%; 72% |
| Another under the full load | 127 | 140 | 203 | 180, by design | Store | 6% | 5% | 1% | 7%; 81% |
| The first rack: verdict, by lost executor | 0.29 | 0.29 | 0.29 | 0.25 | Controllers | 15% | 12% | 0% | 16%; 58% |
| Seal | 0.41 | 0.43 | 0.48 | 0.26 | Journal | 24% | 17% | 13% | 10%; 35% |
| Its programs' last commit | 0.50 | 2.69 | 3.90 | 0.27 | Metadata | 9% | 5% | 2% | 12%; 73% |
| Restore, by program | 0.65 | 0.83 | 4.43 | 0.30 | Executors | 50% | 12% | 1% | 10%; 27% |
| Standbys again | 8 | 18 | Unknown | 6 | Executors | 48% | 12% | 1% | 10%; 29% |
| Calm | | | | | Executors | 48% | 12% | 0% | 12%; 28% |
| | | | | | Anchors, labs and store | 37% | 33% | 0% | 10%; 20% |
| | | | | | Journal | 22% | 18% | 13% | 12%; 36% |

| The other losses: half; the last, s | Verdict | Seal | Last commit | Restore, by program |
|---|---|---|---|---|
| The second rack | 0.37; 0.37 | 0.88; 0.94 | 0.97; 2.45 | 1.25; 2.57 |
| The third | 0.29; 0.34 | 0.43; 0.51 | 0.54; 1.76 | 0.71; 1.89 |
| The leader and a rack | 1.31; 1.31 | 1.59; 1.68 | 1.71; 2.84 | 2.20; 2.97 |

| An heir's steps in the first rack, ms | Fetch | Load | Read the log | Replay | Attach |
|---|--:|--:|--:|--:|--:|
| The median; 99% | 5; 91 | 30; 210 | 1; 175 | 24; 197 | 59; 260 |

Twenty seals now take 0.12 to 0.14 s when all goes well, for 0.25. Reading the log is off the typical victim's path, and the longest reading took 1.7 s, for 6.5. No two of the leader's ticks were over 0.25 s apart.

### Why the last were last

| | Cause | How we know |
|---|---|---|
| The last 1% of victims | A few heirs, and races that take long | Two machines had 11, 22, 17 and 22 of the last 27 victims of the four losses. A late commit goes with victims that were assigned again: the median victim of the same executor was live at 0.66 s. In the whole try, 58 programs were moved since their restore was late. Those that we looked at were live after 2.0 to 4.4 s, though a race is due at 1. **Which step of a race takes the time was not traced.** |
| The second rack's seals, 0.5 s | **Not traced** | All twenty were late together. The metadata store was committing about 1,900 transactions a second just then, and 650 at the first rack, but the third met as many. |
| The verdict with the leader lost, 1.3 s for 0.83 | **Not traced** | The cut may have reached the machines at different times. Attaching also took 181 ms at the median, for 60 with a leader that knew its anchors. |
| The wait of 26.9 s | A slower machine that was not evicted | [It gave its programs away for 40 s.](bugs/a-slow-machine-kept-turns-waiting-for-27-s.md) |
| Moves while calm | Slower machines | Ten machines made 531 of the 597. Between the losses, 77 to 97% went to the first three racks, as they came back empty. |

## What stands in the way

1. **The hosts.** Bystanders' 99% is 1.0 to 1.2 s and their worst 2.4 to 3.8, so the aims of 1 and 1.5 s for victims cannot be shown on these machines.
2. **A race takes a second or more** from when it is due. Log each of its steps.
3. **A new leader's verdict and attaching** are about 1.1 s of its 2.1.
4. **The metadata store has little room** under histories, and does not recover by itself once it is overloaded. That comes before any more speed.
5. **Moves:** [the model](calming-the-moves.md) gave 26 a second, and the fleet 31. Nearly all leave machines that are really slow, so fewer would mean longer waits there.
