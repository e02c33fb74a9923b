# Long sleepers

## The problem

A cluster with 40,000 agents awake holds about a million that wait. In 0.3.0 each sleeper took 5.4 KB of the leader and 25 KB of executors, had files on two disks, and was
a victim whenever its owner died. At 100,000 programs a rack's failover took 3.4 s, nearly all of it for programs that nobody was waiting for.

## The choice

After an hour asleep with no stream, a program is *put away*: its record keeps one checkpoint, and no owner, standby or span. `docs/sleep.md` has the behaviour.
The options below were weighed on paper unless a number is given.

### Who decides

- **The executor alone** is simplest, but it would then shed programs while no controller leads, and nobody could wake them. So it only offers.
- **The leader, after its audit has read the checkpoint,** was built first: an offer made the leader drop the fallback, which needs a reading, and the next offer succeeded.
  That reading could be an hour old, and each former holder's files needed another. The simulation got 0.56 long sleeps a seed.
- **The owner reads it back, between two words from the leader.** The first word keeps executors from reading in vain during an outage, and the second makes the consent fresh after a
  slow reading. Holders drop their files at once on the strength of it. This gave 8.3 long sleeps a seed, and is what we kept.

Until the last step the program is an ordinary sleeper, and that step is an ordinary release. So a user who comes at the wrong moment needs no new protocol. The leader only remembers, for a
second, which sleepers anchors have asked for, since a question can overtake the owner's last report.

### Its clock

A timer must never be early, and wall clocks jump. So time in the store is counted on a clock of the cluster's own. Each leader counts on from the last saved value, by its monotonic clock, and
saves it once a second while there are long sleepers. It can lose time and never gain any, whichever commits land. A wake puts the time slept into the lineage, and the new owner
takes the program over as a sleeper, so the leader's queue decides only when it gets an executor. The cost is that timers are late by any time that no leader has saved.

### The leader's memory

A `Program` holds three copies of its record and much that only a live one needs.

- **A table apart, with its own commands,** would have doubled every command. Worse, much of the leader takes an unknown id for a removed program, and deletes its objects.
- **Unpacking at the start of each command** has the same hazard wherever one forgets it.
- **Packing behind the same lookups** is what we did. A read decodes the program until the next tick, and a change unpacks it until that is saved. Specs of one deployment share a
  template. Children, secrets, holds, the scrub and repair needed next to no change. Only walks over all programs leave long sleepers out, which is what most of them want.

That makes a walk by lookups look cheap when it is not: `key list` would have decoded a million programs in one turn. It now goes in steps, and the whole store is listed less often as long sleepers grow in number.

### One object

A sleeper whose checkpoint is under 1 MB stores it whole, in the write that it would make anyway. Larger ones keep their chain, since a new base for each long sleep would write 50 MB for a
change of one. Doing it for all small programs was rejected, since the simulation's guest would then never have had a chain.

### Its console

A second object would make `logs` trivial, but nothing would move it off an old key. So an executor reads the console from the checkpoint, and copies it out when the program is stopped.

## Measured

One run of `benchmarks/sleepers` with 60,000 small programs, 12 executors, 3 anchors and the store on files. It was a release build on ten cores of a very busy machine, which all nodes
and the rig shared. Restores did not yet page in from the store.

| | | Aim |
|---|---|---|
| Bytes for a long sleeper: the leader; a metadata node; anchors | 730; 1,056; 1 | 1,000; 2,000; 0 |
| The same on executors | 2,455 | 0 |
| Programs started a second, while earlier ones were put away | 1,162 | 2,000 |
| Wakes a second, 256 at a time | 888, with a p99 of 709 ms | 2,000 |
| A wake with 100 MB (20 wakes) | p50 550 ms, worst 698 ms | 500 ms |

The executors' figure is the growth of their resident memory from 30,000 programs to 60,000, which is 6 MB each. From 5,000 to 10,000 a debug build grew by 13 MB each, so most of it is probably the
allocator's and not per program. A leak has not been ruled out. The aims are for 32 cores, on which nothing has been run, and no profile has been taken.

## What went wrong

- **A new key lost a long sleeper** (1 of 1,000 seeds). Its checkpoint was written again, read back once, and the old one deleted. The store then spoilt it. Other programs have holders to repair from.
  It is now read twice, like any copy that is about to be the only one. That narrows the window and cannot close it.
- **It happened again, where a holder wrote the new base just as the program was put away.** The first fix covered only writers that hold nothing, and the owner took its reading of the old layers for one of
  the new, since both are of one capture. Now every change of key is read twice, and a reading counts only for the very layers that were read.
- **A revoked URL woke the program,** since the wake came before the check. Found by reading.
- **A test that holders drop their files could not fail.** It looked in a folder, and the cache has flat names. It now sees the files first.
- The simulation also damaged an object while the order to drop the last file was on its way (1 of 1,000). No design survives that, so it now spares such an object, as it does for executors without a cache.

## What executors still kept

### Modules

An independent review found that every executor loaded each module that only long sleepers use: a zygote and 127 MB of disk for each old deployment of a Python app.

| Option | |
|---|---|
| Leave such modules out of the leader's list | Executors would drop what may be the last good copy, on trust. |
| The leader has the store's copy read, and then leaves the module out | It would have to save that. Otherwise each new leader either loads them all again or drops them unread. |
| **The list marks them, and each executor reads the store's copy before it drops its own** | Chosen. It costs each executor one download, as a deploy does, and the leader saves nothing. |

A wake has every executor load the module again, since the program may fail over. So a module is marked only after ten minutes without one.

Changing the key had relied on executors' copies. A module was written again only by an executor that had it, and its machine code only from a disk. An executor that checks such a module now makes a copy first,
and writes the store's own machine code back.

### Memory

Executors' resident memory grew by 288 to 3,509 bytes for each long sleeper, depending on the run. To tell a leak from slack, a preloaded library kept the stacks of one in 16 live allocations on one executor.
From 2,000 programs that had come and gone to 4,000, with at most 500 awake in the cluster, its live heap grew from 953 to 991 KiB. One stack grew with the programs: the table of last epochs, by 35 bytes for each.
Resident memory grew by 49 bytes for each in that run. With three times as many awake, and a backlog of 120 MB on each executor, it grew by 2,146 and the live heap by 470. No stacks were kept in that one.
So the figure mostly follows the peak of load, and not the number of long sleepers.

That table keeps an executor from starting an incarnation twice. It held a million programs, and overlooked the rest. It now holds the last minute's, or 4,096.
A position in the log stands for all older ones, since their spans begin before it and a new incarnation's after it. A mistake can only be a refusal, which costs a failover.

### Consoles

The same review got no answer from `logs` for a heap of 1.2 GB, since the whole top layer was fetched. [Paging](paging-in.md) has cured that without being meant to: only the layer's end is fetched now.
With 1.2 GB in a store of files, `logs` took 0.25, 0.19 and 0.14 s, and `stop` kept the output. A layer that 0.3.0 wrote is still read whole.

## What is left

- A wake reserves no memory, since its size is unknown until it has run.
- Machine code that goes bad while no executor has it is compiled again at the next wake, while its user waits.
