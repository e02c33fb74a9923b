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

## What is left

Python's holes cost 5 ms, and each takes the lock on the module's file, which all of its workers share. In a small C program, 14 processes that each made 1,000 holes in one file took 9 ms of CPU and 100 ms of waiting. That is probably most of the 196 ms above.
A zygote could keep the initial memory as anonymous pages, which its forks share. A hole would then be one `madvise`, but each module would pin 40 to 50 MB.
