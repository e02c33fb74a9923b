# A replicated checkpoint store

2027-01-01

## The problem

`driftwood node store` was [one S3 server](choosing-an-s3-server.md) with one copy. Losing its disk lost every
failed program and every sleeper that no cache had room for, which breaks promise 10, and its one disk is why no large
run had real heaps. Not every operator has a provider's S3.

40,000 programs store 2–3 TB in about 400,000 objects. Each writes a first layer of 25–100 MB, then one of 0.2–8 MB
about every 35 s, lists its prefix, and deletes at the same rate: 1,200 objects a second. Most bytes live for minutes and
some, a sleeper's, for months. We wanted an existing store, and no second replication protocol of our own.

## Measured

`crates/checkpoint/examples/store-load.rs` makes that load through our own client. Each candidate had three VMs of four
cores, and was offered 16 objects (130 MB) a second for two minutes, with two synced copies, no TLS, and before encryption was added. It
is one run each. These VMs differ in speed by up to a factor of two, and their CPU-seconds are dear: the old
server, which took 1.4 a GB on our own machine, took 5.5 here. So read the ratios.

| | SeaweedFS 4.53 | Bookies, stock storage | **Bookies, a file per ledger** | The old server, one copy |
|---|---|---|---|---|
| Servers' CPU-s per GB | 27.9 | 13.6 | **9.0** | 5.5 |
| Client's CPU-s per GB | 0.3 | 1.5 | 1.5 | 0.4 |
| GB written to disks, per GB | 2.14 | 4.01, before any compaction | **2.01** | 1.00 |
| On disk as the load ended | 29.5 GiB | not collected | 15.3 GiB | |
| 30 s later | 29.5 GiB | | 13.6 GiB | |
| 60 s later | 15.1 GiB | | 13.6 GiB | |
| Memory, each node, after the load | 0.45–1.8 GB | 0.48 GB | **0.14 GB** | 0.05 GB |
| Memory and CPU before it | 230–360 MB, 2–3% of a core | | 110–125 MB, about 1% | 20 MB |
| Writes in 25 s with one node paused | 4 done, 36 timed out | | 408 done, none failed | |

**SeaweedFS** is in commit `2dd26b9`, under `benchmarks/seaweedfs`. It syncs its volumes' indexes by now, and needed one line to sync its
filer's. The prototype flatters it, with one master and a filer index that is not synchronously replicated; a real one needs three masters and
another replicated database. It costs three times the CPU. It frees space by copying a volume's live part, and a write
needs both servers of its volume, so one paused server of three all but stopped it. Lost copies are made again by a maintenance
script, every 17 minutes unless told otherwise. We did not get as far as giving it an old disk.

**BookKeeper's stock storage** writes every byte to its log and then to a file that all ledgers share. Since sleepers pin
those files, freeing space within a minute would mean compacting all the time. Its collection was off in this run, so the
figures are a lower bound. With our flat layout it also lists at most about 40,000 ledgers.

**Not measured.** Apache Ozone needs two more replicated Java services of its own, and its usual replication is three copies.
MinIO and Garage are under the AGPL. Several of the old servers, with the client writing to two, would cost about as little
as our choice, but placement, repair and the rule for old disks would all have been new code.

## Decision

A second set of bookies, with each object a ledger. We run BookKeeper already, and our client has what a replicated
store needs, tested in simulation: placement by rack, checksums, hedged reads, and [repair by boot count](old-and-empty-journal-disks.md).
BookKeeper replicates in the client, so in fairness that code is ours too, but it is not new. These parts are:

- **An index in ZooKeeper** (`crates/bookkeeper/src/named`). It alone says which keys exist and which ledger each
  means, and no id is used twice. So an old or empty disk has nothing to be wrong about: it lacks an entry, and the reader
  asks the other copy. A listing asks no store node.
- **A write path for whole ledgers.** The journal's writer opens three connections for each ledger, which is too dear for
  2 MB. This one reserves an id, sends the entries over pooled connections, and publishes ledger and name in one transaction,
  which checks that neither bookie has restarted. A bookie that fails is replaced by another during the write.
- **A storage plug-in** (`plugins/bookie/FilePerLedger.java`): one file for each ledger, synced before the answer, with the
  write-ahead log off.
- **A repairer beside each node.** Through the controller, as for the journal, a node's 500 GB would cross the network twice. It
  publishes what is left to do together with a fingerprint of all bookies' boots, so `status` cannot be green on an old report.
  Every 20 s it deletes the files that ZooKeeper does not list.

Writing the data first would save one of two transactions, but a node could then tell an unfinished write from garbage only by its
age. The reservation is an ephemeral node instead: a writer that dies leaves nothing, and one that was given up cannot publish.

An object whose every copy is gone is hidden from listings, so that [the audit](auditing-the-store.md) writes it again. Its ledger is kept,
because a disk that was only unmounted would otherwise be emptied on its return.

## The load on ZooKeeper

With sizes divided by 1,000, four clients wrote 1,200 objects a second, each with its listing and deletions.

| | As we ran it before | With `--heap-mib` above 1024 |
|---|---|---|
| Objects, and nodes in the tree | 245,000 and 493,000 | 353,000 and 710,000 |
| Cores on each of three servers | 0.8–1.0 | 0.7–0.8 |
| Memory on each | 0.55 GB | 1.1–1.3 GB |
| A write: median, worst | 44–57 ms, 1.2 s | 68–79 ms, 0.33 s |
| Followers dropped | one, after a sync of 1,028 ms | none in 100 s; the longest collection took 99 ms |

Unpaced, they reached 2,700 a second. We had expected the rate to be the trouble, but it is the size. An empty follower took 3.3 s to be
sent 493,000 nodes, and was allowed 4, so at full size a wiped metadata node might never have rejoined. A large heap now
brings G1 and 20 s to join. This is the ensemble that failovers wait for. Store nodes' `--metadata` and the store's URL can name
another one, which is how the throughput below was measured, but no whole cluster has been run that way.

## Growing

Each VM ran a store node and eight unpaced writers. Nodes were added to the running store. Three runs of 22 s, in MB/s:

| Nodes | Equal shares: median | Of proportion | Fewest writes queued: median (worst) | Of proportion |
|---|---|---|---|---|
| 3 | 569 | | 702 (690) | |
| 6 | 1,074 | 94% | 1,259 (1,229) | 90% |
| 12 | 1,739 | 76% | 2,292 (2,244) | 82% |

Placement by hash missed the target of 80%, as writes queued at the slowest VMs. A client now prefers, among nodes in
a free rack, the one at which it has the fewest writes. The margin is thin: the worst run is at 80%. The writers and the VMs' network
tunnels share the nodes' cores, so real machines should do more each.

## Growing, with encryption and reads

We measured again after encryption and [the tuning](the-stores-cpu.md), with a release build, on VMs of two cores. The load now reads each object once.
Every run began with an empty store, and had 5 s to warm up. The rate is all bytes over the slowest writer's time.

| MB/s | 3 nodes | 6 | 12 | Of proportion, at 12 |
|---|---|---|---|---|
| Four writers on each store node's VM, one run | 422 | 583 | 870 | **52%** |
| Eight, one run | 472 | | 1,006 | **53%** |
| Eight on a VM of their own for each node, three runs | 410, 384, 448 | 864, 935, 889 | 1,672, 1,785, 1,750 | **107%** |

The first two rows miss the target, and use the method that had given 82%. We suspected the VMs' disks or a network that they share. But with twelve at once,
each VM still wrote 1.5 GB/s or more to its disk, and took in 250–470 MB/s over plain TCP, no less than with three. The counters showed the cause. The network's tunnels run on the VMs' cores,
which were nearly full, and most of their time was not ours. And for each GB stored, three nodes sent 1.1 GB between machines, where twelve sent 2.6:
a writer's own node is one of three, and is the one with the shortest queue. So the run on three nodes was flattered.

With writers elsewhere, as executors are, every run sent 3.1 GB for each GB, and the store grew in proportion. The writers' VMs were then as busy as the nodes',
so this shows that nothing shared holds twelve nodes back, and not the most that one can do. More than 100% is the VMs' differing speeds. No write failed, and the slowest took 7 s.
The store nodes took 1.9–2.4 CPU-s per GB, reads included, where the first table has 9.0 without them, on other VMs. [The benchmarks](benchmarks-up-to-0.3.0.md#the-checkpoint-store) have the rest.

## Faults

**On separate machines,** six store nodes in three racks held 24 programs with heaps of 8–40 MB, 18 or more of them asleep. We cut the power of all six,
dropping what they had not synced, and `status` was green 13 s later. Then one was destroyed and replaced by an empty machine, and then both of another
rack were destroyed. At the first and the last of these, both executors were killed too and came back with empty disks, so the
store had the only copies. Every program verified its heap at the end, nothing was reported lost, and the longest stall was 7.5 s.
That was one run, before encryption was added, and the metadata and journal nodes kept their power.

**Again with encryption,** in one run of 314 s on twelve VMs, with the same programs, of which about 21 were asleep at any time:

| Fault | What followed |
|---|---|
| All store, metadata and journal nodes and both executors lost power within 1.5 s, with what they had not synced. They were started at once, the executors with empty disks. | All 24 programs were back within 6.8 s. Two users were waiting, for at most 3.4 s. |
| A store node was destroyed, and an empty machine took its place a minute later. | By then the others had made its copies again, and `status` was green. |
| A rack was cut off and switched off for good, with two store nodes, a metadata node, a journal node and an executor. The other executor restarted with an empty disk. | All were back within 4.7 s, and every object had two copies again within 40 s. |

Every program then verified its heap, and no turn had failed. The controller and the anchor kept their power. The store held under 1 GB, so these times say nothing of a full one.

**Chaos** now wipes, rolls back and corrupts store nodes too. Of the first 14 runs, one ended two programs for want of a good copy. As far as the
logs show, the lab had taken the last one: it listed which objects executors had, damaged them all, and only then
watched for executors dropping theirs. On files that took milliseconds, and through store nodes it took seconds. It now checks, damages and watches each
object in turn. Then 14 of 14 passed, two of them with the seed that had failed.

## What a review found

Each has a test in `crates/driftwood/tests/store_node`.

| Defect | Now |
|---|---|
| A node that exited on a full disk waited for room, which only a running one could make. | It does not exit: BookKeeper's write-ahead log, which held only keys, is discarded. The storage leaves 96 MiB alone, so that a full store can be restarted and read. Collection has moved out of the JVM, and also runs while a node waits for room. |
| A read-only node that restarted had all its copies made again, which could fill the others. | They are checked where they are, and only those that it lacks go elsewhere. |
| Both copies could land in one rack, unreported and for good. | The transaction that publishes such an object marks it. `status` counts the marks, and repairers move a copy. Refusing the write instead would have stopped all checkpoints whenever one rack of two is down. |
| An object whose nodes never answered again stayed listed, so the audit did not write it back. | After the 20 s of grace it is hidden, if enough nodes take writes. Readers are told to try again, never that it does not exist. |
| A surplus copy was never consulted. | Every registered node is asked before an object counts as lost. Surplus is not deleted early, since that would race with a repair that is about to record it. |
| Lost objects were never deleted, because deleting went by the listing that hides them. | The controller deletes by a listing that shows them. |
| The scrub began its pause again whenever a node came or went, and a dead repairer stayed dead. | It keeps its own schedule, and the JVM restarts the repairer. |
| A file that was deleted and written again did not have its name synced. | Any new file does. |
| A bookie exited if ZooKeeper was away for its first 10 s. | It waits. |

## What is left

- Checkpoints now need a quorum of metadata nodes, even to be read. A store node's key opens ZooKeeper, as a journal node's does.
- A node that restarts reads all its copies before `status` is green: some tens of minutes for 500 GB, by arithmetic.
- Copies are never moved to a new node. A node that returns after its copies were made again keeps the surplus until those objects are deleted.
- Each node lists all ids every 20 s, and reads all ledgers' metadata when any node comes or goes. That was measured with
  three nodes, and grows with nodes times objects.
- A file that is corrupted or deleted under a running node is replaced only by its scrub, at 8 MB/s, or at its next start.
  Reads go to the other copy meanwhile, but `status` is green.
- The store nodes are not in the cluster's simulation. The writer, the reader and the repairer have [seeded tests of their own](bugs/store-repair-stops.md), against a model of the index.
  The index's transactions are tested only with real processes.
