# Restoring lazily or eagerly

*The background loading described here [has since gone](cold-pages.md).*

## The problem

When an executor dies, survivors restore 50 to 133 memories of 200 MB at once, and users wait for the
last. Even with the layers on local disk, each takes a third of a second of CPU to decompress.

An earlier prototype had concluded that lazy loading gains little, as the collector soon touches
everything. That was wrong for this purpose. A harness's bulk is text, which a collector does not read,
and what users wait for is only the first few seconds of work.

## Options

All are in commit `2321965`; the losers were removed in `f2fa831`.

- **Eager:** decompress the newest copy of each page, into small or huge pages.
- **Parallel:** the same, on eight threads.
- **Lazy:** leave pages missing with `userfaultfd`, load a block when it is touched, and fill in the rest
  from a background thread three seconds later.

The `heaps` example restores chains of 13 layers from a local cache, verifies them, and writes to 5% of the
pages in runs of four. Ranges cover three rounds on a shared 32-core VM whose load average was 25–45, so
CPU is the steadier figure. Programs share eight copies of the files, which are in the page cache.

| Programs, cores | | Until all run | CPU |
|---|---|---|---|
| 50, 8 | **lazy** | **0.35–0.39 s** | 2.5–2.6 s |
| | eager, huge pages | 2.1–5.1 s | 16–38 s |
| | eager, small pages | 2.5–2.9 s | 18–21 s |
| | parallel | 2.1–2.3 s | 16–18 s |
| 133, 8 | **lazy** | **1.06–1.14 s** | 7.9–8.6 s |
| | eager, huge pages | 8.0–13.9 s | 55–109 s |
| 133, 32 | **lazy** | **0.9–1.4 s** | 8.4–9.3 s |
| | eager, huge pages | 2.3–6.4 s | 48–113 s |
| 1, 8, cold page cache | **lazy** | **97–123 ms** | 61–85 ms |
| | eager, huge pages | 354–588 ms | 316–528 ms |
| | parallel | 122–201 ms | 351–410 ms |

Thirty-two cores did no better than eight for lazy loading. Other work had most of them, and we could not
tell that apart from contention of our own. "Cold" is the VM's page cache; its host may have had the blocks.

Lazy loading, for 50 programs on 8 cores, as they touch more: 10% of pages, 0.7 s; 10% singly, 1.2 s; all of
them in long random runs, which overlap, 2.9–4.8 s. With the background's share it costs 21 s of CPU in all,
about what eager loading does. It moves the work to when nobody is waiting.

The lab's Go harness in the real runtime agrees. CPU to verify, restore and replay a whole tail, at 60
points in an hour of its life, with layers in memory:

| | Tail of 5 s: p50, worst | Tail of 10 s: p50, worst |
|---|---|---|
| **Lazy** | 66, 82 ms | 118, 301 ms |
| Eager, small pages | 510, 877 ms | 540, 737 ms |

## The choice

Lazy, with plain eager loading where `userfaultfd` is missing or threads are unwanted. The slow first rounds
with huge pages were on memory that the VM had never used, which is what a failover asks for.

**Faults are served in a `SIGBUS` handler,** on the thread that took them. We did not build the usual
handler thread: it would add two wake-ups to each fault while every core is busy.

**Everything is still verified first,** which is 15–20 ms of each restore. Checking blocks only as they are
touched would save that, but a bad copy on disk would then stop a running program instead of being a cache
miss.

## What it costs

- A block that goes bad *after* verification cannot fail the instruction that touched it. It reads as zeros,
  and `Tracker::check` then disowns the slice, before any output leaves.
- If a mapped layer is truncated by someone else, or is evicted and the disk then fails, the executor dies.
  That is a failover, not a wrong answer.
- Pages within the module's initial memory may be a mapping of a file, and were loaded eagerly, [until later](lazy-initial-memory.md).
- `malloc` kept the tables of finished restores: 82–152 MB after 50 programs. They are now handed back, and
  24 MB remained, thread stacks and all.

## Verifying ahead of time

Verifying everything first turned out to be the dearest step of a real failover: 129 ms at the median for 50 programs, against 15–20 on the
bench. Populating a mapping holds the lock on the address space, which every other restore needs, and each of a thousand layers had a
blocking thread to itself.

A standby now verifies a layer when it downloads it, and remembers the file's inode, size and time of change. If those are the same at a
restore, only the index is read, and one thread opens all of a program's layers. The median fell to 8 ms.

Anything that writes to the file ends the trust, and so does a restart. What is left is a disk that changes bytes by itself. Each block is
still checked when it is used, so that cannot give a wrong answer: a restore starts again with every byte verified, and a live program
fails over.

At first we trusted only files that were wholly in the page cache. That is backwards: on a machine with little memory to spare, verifying
means reading 50 whole heaps from disk. Now a cold restore reads just the blocks that it touches.
