# What the checkpoint store's CPU goes on

2027-01-01

## The problem

On `tool-loop`, [store nodes](a-replicated-checkpoint-store.md) took 188 µs an event where v0.2.0's single server took 83, and metadata nodes 81 where
they had taken 26. All nodes together should take about 300.

**Every figure here is from one machine that other work had loaded,** to a load average of 20 to 100 on 20 cores. Runs in turn differed by more than
the changes did, so old and new ran at the same time, as separate clusters. Read the ratios.

## What the profiles showed

| Where | Share | Done |
|---|---|---|
| Store nodes: writing to the page cache, most of it clearing fresh pages | 36% | Direct I/O, for reads too. |
| Then: Netty copying an entry each time that its receive buffer doubled | about 20% | Buffers start at 4 MiB, and come from chunks of 64. That took a tenth off the nodes. |
| Client: clearing fresh pages, for each object's buffer and for a copy of each entry for each node | 30% | Payloads are sent from where they lie, and buffers are used again. |
| Client: CRC32C and AES-GCM | 5% and 7% | A CRC with wider instructions, which showed no clear gain. It stays, since `object_store` brings it anyway and the other crate could go. |
| ZooKeeper: requests | 11–16 an object | A large object is looked up once, not once for each 8 MiB. Publishing assumes a new name, and reserves the next write's id. Deleting, collecting and listing the nodes read many paths with one request. |
| ZooKeeper: handing each request to a worker thread | | The selector reads it, for 7–9% less. |

## Measured

`store-load` with encryption and no TLS, on three store nodes and three metadata nodes: two copies written, one read, a listing and the deletions.
CPU-seconds per GB, idle time included: the median of three runs of 25 s, and the worst. Both clients are debug builds with optimised dependencies.

| | 0.2–100 MB, 56 MB/s: before | After | A quarter of the size, 27 MB/s: before | After |
|---|---|---|---|---|
| Store nodes | 5.1 (5.1) | **3.4** (3.7) | 7.2 (7.6) | **5.9** (5.9) |
| Client | 4.2 (4.6) | **2.2** (2.5) | 6.0 (6.2) | **3.2** (3.4) |
| Metadata nodes | 2.5 (2.7) | **1.6** (1.7) | 7.1 (7.6) | **4.5** (4.9) |
| Requests to ZooKeeper, per object | 16 | 8 | 11 | 7 |

One pair of runs of `tool-loop`, cut down to 60 programs of 10–30 MB and no faults, in µs an event:

| | Whole run: before | After | Settled: before | After |
|---|---|---|---|---|
| Store nodes | 38 | 25 | 25 | 20 |
| Metadata nodes | 53 | 41 | 52 | 41 |

That is a fifth to a third, where we wanted more. The full workload has not been run again.

On separate VMs, a release build [later took](a-replicated-checkpoint-store.md#growing-with-encryption-and-reads) 1.9–2.4 CPU-s per GB on the store nodes, and 2.5–3.3 in the client.

## What it costs

With direct I/O a standby's read comes from the disk, even just after the write. So a GB stored is 2 GB written and at least 1 read.
Where the disks' bandwidth is scarcer than CPU, `--set driftwoodDirectIo=false` gives the page cache back, as does a file system that refuses direct I/O.
In one pair of runs, made in turn, that took the nodes from 4.3 to 7.6 CPU-s per GB.

## Wrong guesses

- We blamed the metadata nodes' share on the index. In the small `tool-loop` they were sent about 115 packets a second, and about half of those are
  pings: there were 25 sessions, and each pings twice a second so as to notice a frozen server within one. Of ten transactions a second, about two publish an object.
  So most of that cost does not grow with the load. One session for each process would remove most pings, but a failed listing would then
  cost the controller's lease its connection. We have not tried it.
- Huge pages for the JVM's `malloc`, and committing on ZooKeeper's own thread, changed nothing that we could see.
- The JIT and the garbage collector are under a tenth of a store node, so their flags stay as they were.
