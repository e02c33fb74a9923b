# Paging a restore in

2027-01-08.

## The problem

An heir without the program's layers downloaded all of them before it started a worker. An independent review found that behind every stall of over 4 s.
The time grew with the heap, though a turn touches little of it.

## The design

A large layer's ciphertext goes, as it is, into a file in memory that has holes. Its two ends come first, in one round trip, and the worker starts on that. It holds the
file read-only, with the layer's key. When a range does not decrypt, it asks its executor, which fetches the range, checks it and answers. The rest comes in the background.

| Option | Why not |
|---|---|
| The executor sends each block when asked | Every fault would take two trips through the scheduler, even for bytes that are here. |
| A map of what has arrived | The cipher already tells. With a map the worker would meet bad bytes itself, and call its checkpoint corrupt. |
| Change sources under a running worker | Holders merge differently, so no two have the same bytes, and the worker is in the middle of an instruction. It is killed, and the restore begins again from the next source. |

These were reasoned, and only one was built.

| Source | A miss fetches | The background asks for |
|---|---|---|
| A holder | 256 KB | the same, four at a time |
| Files | 256 KB | the same, one at a time |
| Store nodes | 2 MB, since a bookie reads only whole entries | the same, one at a time |
| S3 | 2 MB | 8 MB, four at a time |

So on store nodes and S3, a working set that is scattered over a small heap still fetches most of it.

**From a holder, what is newer than the stored checkpoint comes whole.** Otherwise a lender's death would leave the new owner with a gap in its chain that the store cannot fill.

**A trap.** A restore used to verify every byte. One that pages in could run on a base that is damaged where it has not looked, store a checkpoint on top, and so displace a
good fallback. So an owner that does not hold the whole chain first reads to its end each stored layer that it paged in, or took from a holder instead.
[At first it checked only downloads that were still open](review-of-paging.md).

## What is not known

No stall or wake has been measured with it yet. `benchmarks/wakes.py`, which has yet to be run, and the case `holders` of `benchmarks/stall.py` are for that. A simulated worker is a task and cannot
wait inside a read, so it asks for its whole layer before it starts. The simulation therefore meets sources that die during a restore, but not under a live program.
