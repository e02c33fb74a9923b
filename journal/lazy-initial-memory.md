# Loading an interpreter's initial memory lazily

2027-01-10

## The problem

Restoring a Python or TypeScript agent took 60 to 104 ms, where Go took 7 to 63. Their whole heaps lie within the module's initial memory. That is a private mapping of a file, in which `userfaultfd` reports no page as missing,
so [a restore](lazy-or-eager-restore.md) loaded all of it before the guest ran.

| The template's agent, after 40 s | Initial memory | Pages that had changed | In so many runs | Blocks | Loading them |
|---|---|---|---|---|---|
| Go | 26 MiB | 170 | 19 | 73 | 2.5 ms |
| TypeScript | 39 MiB | 2,900 to 3,300 | 180 | 1,050 | 48 to 60 ms |
| Python | 48 MiB | 2,100 to 2,200 | 1,010 | 820 | 47 to 50 ms |

Reading the layers' indexes took under half a millisecond.

## Options

| | |
|---|---|
| **Map anonymous memory over each run,** and leave that missing | Chosen. It needs nothing new of the kernel, and pages that have not changed stay shared. |
| Make all of it anonymous, and copy the module's pages when they are touched | Each program would have its own copy of all that it only reads. |
| Minor faults | They need the module in shared memory, and it is on disk so that the kernel can evict it. |
| Guard regions | They need Linux 6.15 for files, and a page cannot be filled atomically while a prefetch runs beside the guest. |

Only the first was built. A backing now lists the initial memory's pages too, and the pager installs only those that are in a hole. The 4,096 longest runs become holes, and any others are loaded as before.

## What it gave

These are `benchmarks/heir.py`, with agents on the official SDKs. **Each is one run,** on a machine whose other cores were compiling. Cells are medians in ms, of loading and then of replaying, which is when the pages now come.

| | Before | After |
|---|---|---|
| 7 victims, on four cores that were a third busy: Python | 135 + 0 | 25 + 17 |
| TypeScript | 101 + 25 | 14 + 67 |
| 45 victims, on eight cores that were 60 to 70% busy: Python | 437 + 137 | 196 + 253 |
| TypeScript | 370 + 115 | 25 + 219 |
| The last of the 45 was live, from the last heartbeat | 968 | 718 |
| The worst stall of any user in the next 5 s; in the 25 s before | 992; 1,092 | 1,061; 1,133 |

Both builds were from before drafts became rarer, and the later one also had its verdict about 40 ms sooner. The stalls say little, since they were as long before the loss. The lost executor shared six cores with the lab and the anchor, and the heir was left with more work than cores.

**Loading meets the aim of 30 ms, and loading with replay does not.** A guest soon touches much of what it has changed.

## With rarer drafts, against b7b7bdf6

This is `taskset -c 0-13 benchmarks/heir.py BINARY` on a quiet machine of 32 cores, with the builds and the method of [rarer drafts](rarer-drafts.md#the-present-formula-makes-kills-worse-and-pauses-better). Two other clusters ran on the other cores. All the lab's checks passed.
Times are in ms, and a language's cells are medians of loading and then of replaying.

| | Victims | The heir was busy | Go | Python | TypeScript | The last was live | Worst stall | Worst before the loss |
|---|---|---|---|---|---|---|---|---|
| Old, run 1 | 45 | 69% | 37 + 64 | 342 + 157 | 287 + 78 | 915 | 937 | 1,085 |
| Old, run 2 | 45 | 84% | 35 + 306 | 610 + 516 | 286 + 754 | 1,786 | 1,882 | 1,196 |
| Old, run 3 | 45 | 65% | 25 + 66 | 266 + 115 | 361 + 83 | 897 | 899 | 1,174 |
| New, run 1 | 34 | 90% | 61 + 90 | 180 + 270 | 64 + 290 | 780 | 1,041 | 4,629 |
| New, run 2 | 44 | 70% | 126 + 118 | 259 + 267 | 60 + 194 | 966 | 993 | 844 |
| New, run 3 | 45 | 65% | 75 + 146 | 207 + 289 | 54 + 274 | 779 | 794 | 2,756 |

**The aim of 0.8 s was met in one run of three.** The median stall was 993 ms against 937, which is within the old build's range, so these runs show neither a gain nor a loss.
The old build's second run waited longest for the host's cores. The new build's first had fewer victims and a busier heir, and no heir was only half busy.

In two of the new build's runs, some user waited 2.8 and 4.6 s before any fault, where the old build's worst was 1.2 s. The cause was not traced. The executor that is to be lost shares six cores with the lab and the anchor, so the new build may have held turns back there.

**They were later traced to the benchmark's first second.** Every user opens a conversation of 100 to 500 KB at the same moment, and [admission](admitting-turns.md) lets those turns in a few at a time. In a run at half the size, the six longest waits, of 1.4 to 3.1 s,
were all for a first token in that second, on both executors. The benchmark now leaves its first 5 s out, and lists its longest waits.
That run had four cores for the heir, which were 83% busy, and 16 victims. Its worst stall was 1.2 s, so **the aim of 0.8 s is still missed.**

## What is left

Python's holes cost 5 ms, and each takes the lock on the module's file, which all of its workers share. In a small C program, 14 processes that each made 1,000 holes in one file took 9 ms of CPU and 100 ms of waiting. That is probably most of the 196 ms above.
A zygote could keep the initial memory as anonymous pages, which its forks share. A hole would then be one `madvise`, but each module would pin 40 to 50 MB.
