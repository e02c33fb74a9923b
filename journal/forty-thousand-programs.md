# What broke at 40,000 programs

*[Warm followers](warm-followers.md), [attaching on demand](attach-on-demand.md) and [long sleepers](long-sleepers.md) have overturned much of the design that was measured here.*

## The test

300 executor processes and 40,000 programs on six eight-core VMs, with replicated stores. Each program is a few
lines of C that print every five seconds. That is little work for an executor, but each is checkpointed as often
as a streaming harness, so the controller, ZooKeeper and the store see about as many requests as at full scale.

We expected ZooKeeper or the controller's single decision loop to give first. Neither did.

## The first run

All 40,000 started in 22 s. Within seconds every executor reported the checkpoint store down, and a minute later
`driftwood status` no longer answered. Three things had stacked up, and two were less than an hour old.

1. **An audit of nothing.** A program's first checkpoint listed its prefix, to see that the store still had the layers
   below it, of which there were none. Our S3 server answers a listing of a prefix that does not exist by walking the bucket.
2. **No bound on calls.** Each program called the store by itself. Calls timed out in the queue and were sent again, so
   the store spent its time on answers that nobody was waiting for.
3. **A remedy that spread the disease.** The controller had just learned to empty an executor that cannot reach the store
   while others can. A few writes did get through, so it set about emptying nearly all of them, looking through 300
   executors for each of their programs at every tick.

Now there is no audit without layers, an executor's checkpoints make six calls at a time, and an executor counts as cut off
only if it has written nothing while most others report no trouble. [The second run](benchmarks-up-to-0.3.0.md#scale) was calm.

## What grows with what

Nothing is kept for each pair of an executor and a program. An executor knows its own programs and those that it stands by for;
the controller holds one record for each program. Two things grow with other products:

- **Anchors × programs.** Every program attaches to every anchor, so that anchors need no directory. At 100 anchors that is
  four million small records across the fleet, and 270,000 attaches when a rack is lost.
- **Executors × anchors,** one link each.

## What we expected to break next

These were estimates. [When we tried](ten-times.md), something else came first.

- **The S3 server** was the busiest process by far. It is one process with one disk, and meant for trials.
- **The controller** used 0.43 of a core, mostly on checkpoints' pointers, and decides on one thread. At ten times the programs
  it would need longer checkpoint intervals, or to be split.
- **Ledgers** are children of one ZooKeeper node, which holds about 40,000: a few thousand executors.
- **Seals** of twenty logs at once took 0.8 to 1.1 s, against under 0.2 s for one, and were most of that failover.
