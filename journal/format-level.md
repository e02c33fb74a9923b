# One format level for the cluster, and messages that do not grow with it

2027-01-01

## The problem

Mixed versions had been held together by special cases: a `serde(default)` here, an `is_quick` flag there, a flag to seal
specs, an order that was sent only to executors with an address. An independent review pointed out that nothing stopped a
new node from writing what an old one could not read, and that no test mixed two builds. The special cases had a cost of
their own, which showed when they were deleted: the controller's tests had left `is_quick` false, so most of them ran with
the timeouts of a version that no longer existed.

## Who decides what is written

| Option | Why not |
|---|---|
| Tolerant formats, where new fields have defaults | An old leader reads a record, drops the field that it does not know, and writes it back. And it does nothing for checkpoints. |
| Each pair of nodes negotiates | Enough for connections, and used for them. But a checkpoint's reader is not known when it is written. |
| A level that rises by itself once all nodes are new, as CockroachDB's does by default | The moment the last node is upgraded is just when a roll back is most likely to be wanted. |
| **A level that rises by command, as Kafka's does** | An operator can forget. That costs only the new formats, and `status` says so. |

**The level is that of the lease.** Every value in the metadata store begins with the level that wrote it, as in
`v1 {…}`, and every commit rewrites the lease by compare-and-swap. So the commit that raises the level also makes the
lease unreadable to older controllers, and a controller cannot claim a lease that it has not read. A key of its own would
have needed a second read and a second condition on the claim. If somebody deletes the lease, the settings stand in for it.

Executors hear of a level only once it is saved. They also read the lease before they start, since an executor creates its
log in the metadata store before any controller has seen it, and would otherwise have written to a cluster that then refused it.

**Nodes that are down hold the level back.** Safety does not need this, since an old node is refused when it returns. But
an operator would learn of it only then, perhaps in the middle of an outage. This made `driftwood forget` necessary.

## Which types are the format

Copying every message into a second, frozen set of types would have doubled `protocol` and guarded nothing: they are plain
data that exist only to be sent. They stay, and fixtures freeze them. Apps did get a stored type of their own. They had been
stored as the `Manifest` that parses `driftwood.toml`, so a stricter check on `memory` would have made deployed apps unreadable.

Fixtures written by hand miss the variant that somebody adds later. `serde-reflection` finds variants by itself, but keys
types by their bare names, so it cannot hold `Page<Assignment>` beside `Page<ModuleHash>`, and it wants each nested enum
listed. So a small deserializer makes samples from the types, until every variant at every depth has appeared. A second
kind of fixture is a whole cluster's metadata, from which a real controller has to fail a program over.

## Testing a roll before there is a second level

The cargo feature `next-format` raises `FormatLevel::NEWEST` by one. Stored bytes carry their level, so that alone makes
its records, entries, chunks and checkpoints unreadable to the ordinary build. A few conditional lines in `net`
put a prefix before its messages. It is built as an example, so that it shares every dependency's build with the tests.

To see that the test can fail, that build was made to write one thing at a time at its new level before the raise:

| Written early | The test |
|---|---|
| Entries, chunks and checkpoints | failed: the old executor could not run the programs, and their users were cut off |
| Metadata records | failed: its settings amounted to a raise, and the old nodes were refused |
| Messages | failed: the first new node could not join |
| An executor's chain of ledgers | **passed.** An executor rewrites its chain only when it begins a ledger, every 15 s at the soonest, which the test does not wait for. |

## Messages that grew with the cluster

The same review wedged an executor with 64 MiB of specs. `Sync` held them all, its receiver refused it, and every new
connection began with it again. Raising the limit would have moved the cliff. Cutting large messages into frames would have
removed it, but the whole is then parsed at once on the thread that sends heartbeats.

| What grew | Now |
|---|---|
| `Sync`; the modules in orders and in reports | Pages, put together by the receiver, so that each list still takes effect at once |
| Retirements, relayed or direct; an anchor's inquiries | Several messages of at most 4,096 |
| A connection's queue, which ended it at 64 MiB: paging alone would have been wedged by this | Messages wait until the socket has room. A node is hung up on only if it reads nothing for a minute |
| A listing of ZooKeeper had 10 s in all, and a new leader 60 s | Each request has 10 s, and the leader doubles its limit whenever it is reached |
| Its reads took 256 values each, eight at a time: up to 256 MiB of specs in the server's heap | 16 values, 16 at a time |

A spec (128 KiB), all secrets together (256 KiB), a program's streams and a commit were bounded already. A sender now
refuses a message that its receiver would, and logs its type.

**What still grows.** ZooKeeper returns a directory's names in one answer, at about ten bytes a program, and has no
paging. `GET /v1/programs` is one array, as its clients expect. A program's record gains a span with each failover or move
that no checkpoint follows, so some thousands of those in a row would overflow a commit.
