# The steps that were left, each by itself

2027-01-10. [The event's path](the-event-path-against-b7b7bdf6.md) and [rarer drafts](rarer-drafts.md) each ended with steps that had not been tried. This entry has a measurement or a bound for each.
[Ticks in halves](ticks-in-halves.md) has the ones that concern the tick, and [the release's table](benchmarks-of-0.5.0.md) what they add up to.

Unless a section says otherwise, the load was 60 `tool-loop-dense` harnesses of 5 to 15 MB on replicated stores, from 12 to 66 s. Two such clusters ran side by side, on three cores each.
The machine's other cores were overloaded, so all times are high, and two runs of one build differed by a tenth. The profile is 40 s of one of those runs, with 179,000 samples.

## Executors that share a machine: kept

With eight executors on eight cores, a rack's loss took 0.56 to 0.70 s, where b7b7bdf6 took 0.49. Each of six heirs took all the idle cores for its own. So each allowed rare drafts, and gave every replay a second thread.

An executor now counts on as much of the idle cores as it has of the busy ones (`PressureGauge::share`). A quarter of a core of others' work counts as its own, so one that is empty and alone still has its machine.
Both the pace of drafts and the second thread follow that share. An executor with a machine to itself is not affected. The price is that executors which share few cores get the old pace, and its bytes.

| Other designs | Why not |
|---|---|
| Count the executors on the machine | Those in containers cannot see each other, and their sets of cores may overlap in part. |
| The idle cores, less what others use | With eight executors that are 40% busy, each would still count on two of five idle cores. |

One run of each build on six cores of the overloaded machine showed only its noise: the last victim was live after 0.37 s with this change and 1.16 s with b7b7bdf6, and bystanders waited 1 to 2 s with both. The release's table has the quiet runs.

## Merges that search only if a quarter of their pages refer: kept

The search for [references](references-to-text.md) was over a third of the background threads' time on `tool-loop-dense`, which gains a tenth of its bytes by it. It is now 9% in the profile.
Those threads took 40 µs an event against 68 beside them, and 51 and 57 in the next pair of runs, which both had the change. The profile is the firmer figure.
A merge that does not search stores its referring pages as plain ones, so its result has at most a third more plain pages. Go agents' parts, in which most pages refer, are searched as before.

Captures still search while references are on trial, which is 12% of their time in a program's first minute. Later only one capture in eight does.

## Another allocator: not kept

| Executors' threads, µs an event | I/O | General | Background | All |
|---|---|---|---|---|
| glibc | 127 | 94 | 51 | 283 |
| mimalloc 2.0.9, by `LD_PRELOAD` | 128 | 93 | 57 | 290 |

That is one pair. A run with jemalloc was cut off. Workers clear their environment, so they kept glibc's.
In the profile, `malloc`, `free` and their helpers are 4.3% of the I/O threads, 4.1% of the general ones, 2.7% of merges and captures, and 1.4% of guests' threads. So an allocator that cost nothing would save 17 µs of 1,160.
The 12% that we had set out from was not seen: the whole C library, with `memmove`, is 8 to 12%. [An earlier try](where-the-delay-goes.md) with mimalloc had found nothing either.
And we would have to redo what relies on glibc: its trimming, the heartbeat's own heap, and forks of a zygote.

## The journal's syncs behind checkpoints: not kept

These are the quiet runs of [ticks in halves](ticks-in-halves.md), from 12 to 39 s, while 399 programs' first heaps are written by three holders and two store nodes to the journal's disk. Each row is one run, and cells are its three windows of 8 s.

| | Commit, mean ms | p50, ms | p99, ms | To the store, MB/s |
|---|---|---|---|---|
| As it is: an executor has up to eight entries of 2 MB on their way to the store | 19.0, 20.8, 8.8 | 40, 44, 25 | 73, 140, 58 | 31, 62, 266 |
| One entry at a time | 17.7, 10.8, 4.6 | 36, 34, 19 | 69, 77, 35 | 96, 125, 239 |
| That, 20 ms apart, and holders rest four times as long after each write | 10.4, 13.9, 3.2 | 29, 32, 17 | 62, 69, 31 | 132, 111, 154 |

**The guess that uploads are to blame was wrong,** though [the last entry](pacing-by-the-journal.md#what-to-try-next) had made it. Commits took 19 ms while the store got only 31 MB a second. The holders' own files are most of what is written,
and their merges alone, with no upload, raise a commit from 2 ms to 6 or 7.

The last row takes a third off the median, and leaves the p99 at 60 to 70 ms where the aim is 25. It was not kept, for what each part would cost where the journal has its own disk, as it should:

- With one entry at a time, a store node that hangs stops all of an executor's uploads.
- Longer rests are the pace that [starved standbys](twelve-executors.md#why-standbys-lacked-layers). With full-size heaps they leave gigabytes dirty, which [once stalled everybody for 3 s](pacing-by-the-journal.md#why-it-lost).

So [priorities](the-tail-of-an-event.md#what-did-not-help), a rate and a window have now all been tried. This disk has one write cache, and a sync flushes all of it.

## Reused buffers for captures: not kept

A worker maps a fresh buffer for each capture's pages. The commit *Time a capture whose worker keeps the last one's buffer* captures 500 pages with one changed byte each, in a test build. Cells are medians of 101 captures, in turns.

| | ms a capture |
|---|---|
| A fresh buffer | 4.9, 4.6, 4.6, 5.5 |
| The last one again | 2.9, 3.6, 3.0, 3.9 |

An SDK agent has about 80 events between two drafts, so that is 12 to 25 µs an event, of the 100 that its captures take. In the cluster's profile, page faults and unmapping are 10% of captures, and files in memory 6%.
So it cannot reach the aim of 55 µs, nor 140 for the state of `tool-loop-dense`. It would save about 1% of such an agent's CPU, and keep 2 MB resident in every awake worker, which is as much as a small Go program has in all.
Memory is what limits an executor with many programs, so the buffer is still given back.

## Python and TypeScript against native

`benchmarks/languages.py`, with twelve of the template's agents at 100 events a second on three cores, and then the same as native processes. Each is one run of 20 s, beside the overloaded cores.

| µs an event | Native | Here | Of that: workers; executors; the anchor | Against native: all; workers alone |
|---|---|---|---|---|
| Python | 963 | 1,729 | 1,238; 412; 66 | **1.8×**; 1.29× |
| TypeScript | 632 | 1,480 | 1,053; 352; 61 | **2.3×**; 1.67× |

The aim of 1.3 is missed. Python's workers alone use it up, and TypeScript's interpreter is compared with a JIT. [Cheaper interpreters](cheaper-interpreters.md) has the attempts on those.
The executors' part is high since two of them, with their embedded journal, served only twelve agents.

## The state's CPU over a long run

Sixty harnesses of 5 to 25 MB on five cores, from 60 to 240 s, with both changes that were kept: captures 81 µs, general threads 103, background 44 and the store 21, or **249** against the aim of 140.
That was beside the overloaded cores, where guests took 316 µs too. [On quiet cores](rarer-drafts.md#a-tail-of-100-ms-and-pages-on-a-second-core) it was 168 before these changes. Half of the general threads' time is in the kernel, and no function has a tenth.

## Tokens that wake no task

In the profile, the program's task with its mailbox, its state machine and the scheduler is 13% of the I/O threads. The kernel is 35%, and the log with its compression and encryption 11%.
At density those threads take 26 µs, so a lane that cost nothing would save 3 to 4 of 205, or of the relay's 55 about 1.5. [The prototype](many-programs-on-one-thread.md) measured 5 µs of 191.
It could not take the relay to 50 µs or shorten the tick, and it needs a second owner of sequence numbers. It was not built again.

## Workers that wake one another

A chain saves the waking of an idle core, and finds the shared code warm. Both need its workers bound to one core, so we bound them, at density: each of an executor's 133 workers to one of eight cores.
A tick's workers then run back to back on those cores, as a chain's would.

| Three runs | Guests, µs an event | p50, ms | p99, ms |
|---|---|---|---|
| On any core, in the window before | 121, 125, 114 | 16.1, 15.6, 14.6 | 27, 25, 23 |
| Bound | 96, 107, 107 | 31.1, 23.6, 23.2 | 133, 123, 66 |

Holders were merging in those windows. Other windows that met merges had a p99 of 38 to 64 ms. So binding saves 7 to 25 µs of 205, and doubles the tail, since a guest that collects its garbage holds up sixteen others.
A real chain would also move the wake-ups out of the I/O thread, where all writes are 9%, or 2 µs, but the workers would then make them. No stall may get worse for a saving, so it stays out.
