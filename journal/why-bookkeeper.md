# Why BookKeeper holds the journal, and what it costs

Every event that a user sees has waited for the journal, and every failover begins by sealing a log
and reading its tail. So the store must acknowledge a synced quorum in about a millisecond, not care
when one node stops, and fence a writer without that writer's help.

## The choice

Earlier prototypes ran five candidates with three copies on one disk, eight writers each sending
1,000 batches of 5 KB a second, and fsync before every acknowledgement:

| | p50 ms | p99 ms | Most batches a second | |
|---|---|---|---|---|
| A bare quorum log, with no recovery | 0.6 | 1.0 | 140,000 | The floor. |
| **BookKeeper 4.18** | 1.1 | 3.1 | 45,000 | Fencing is its central operation. |
| Kafka 4.4 | 9.3 | 15 | 25,000 | Waits for every in-sync replica. |
| NATS JetStream 2.15 | 55 | 824 | 38,000 | |
| etcd 3.4 | 334 | 825 | 7,800 | |

A log of our own would have been a little quicker for half the CPU, and we would have owned a storage
engine. We took BookKeeper's servers, and wrote the client: the one Rust crate for it had no time
limits in recovery, and the rules that make [old disks](old-and-empty-journal-disks.md) safe have to
live in the client anyway.

## A client smaller than Java's

- **No ensemble changes.** A log is [a chain of ledgers](log-chains.md) already, so a ledger that
  loses a bookie is simply left for a new one. Each bookie then holds a prefix of a ledger, and the
  writer's whole state per bookie is a count.
- **No multiplexing.** A writer has three connections of its own and polls them itself, so an append
  passes through no further task. A read borrows a connection, and is cancelled by closing it.
- **No "in recovery" state.** The closing transaction checks the metadata's version, which catches
  all that the state would, and a seal saves a write.
- **The flat layout,** with ids hashed from the log and index, so creating a ledger is one write.
  BookKeeper calls this layout deprecated, and it caps a cluster at roughly 40,000 ledgers at a
  time; 300 executors should hold a few thousand.

The Java client reads and fences our ledgers, and we its, in `make test`. Ours refuses striped
ledgers and checksums other than CRC32C, and cannot fence a ledger that has a password.

## Measurements

All from `crates/journal/examples/measure.rs`, with three bookies and three ZooKeeper servers on one
disk of a shared 32-core VM, and entries of 4 KB. **The machine was overloaded throughout,** at load
averages from 28 to 180, so latencies say more about its run queue than about the journal.

| One writer, 1,000 entries a second | Load about 30 (2 runs, before the two changes below) | Load 110 to 140 (4 runs) |
|---|---|---|
| Append, p50 | 0.8, 0.9 ms | 2.5 to 4.2 ms |
| Append, p99 | 2.0, 5.3 ms | 11 to 18 ms |
| Seal | 39, 32 ms | 45 to 63 ms |
| Last ten entries of a live log, p50 | 6.3, 5.8 ms | 4.0 to 11 ms |
| Reading a whole log | 150 (first read of a new JVM), 469 MB/s | 373 to 533 MB/s |

A live read asks ZooKeeper three times, once through a quorum. Caching the chain would spare that,
and was not needed until [a rack's heirs all read at once](ten-times.md#a-racks-failover).

With four writers, pausing each bookie in turn two seconds into a run, and then killing one, the
slowest append of each run took 27, 22, 26 and 38 ms; runs with no fault had 19 to 36 ms. Seals with
the bookie still away took at most 76 ms. One run with no fault, the first after twenty idle minutes,
stalled for 1.0 s, and we do not know why.

A bookie is resident in 130 to 250 MB.

## CPU goes to syncs, not bytes

One writer at 1,000 entries a second cost the three bookies about 700 µs an entry, and the client
about 90. Eight such writers cost them 200 to 240 µs an entry, because they share syncs. A profile
agrees: 63% of a bookie's time is in system calls, with three threads waking one another for each
sync. So the lever is how often an executor appends, not what.

**The optimising compiler was off** [at first](idle-for-less.md#a-journal-entry). In a new bookie's first and second 12 s it cost 1,944 and
1,149 µs an entry with it, and 963 and 872 without, and memory fell from 297 to 163 MB. These are
single runs. A bookie that has been busy for hours might do better with it, we thought, and half a minute proved enough.

**The third bookie trails.** Two acknowledgements suffice, so the third bookie is sent 20 ms of entries
at a time. If a confirmation takes 3 ms, all three get everything at once. The price is that an entry
has two copies for up to 20 ms, that latency is the slower of two bookies instead of the middle of
three, and that a bookie's stall costs 3 ms once. Commit `4974830` is the client without it.

| Bookies' CPU per entry, alternating runs | All three at once | Trailing |
|---|---|---|
| As shipped, mean of 16 pairs | 707 µs | 668 µs |
| With the 3 ms raised to 50, four pairs | 876, 768, 692, 681 µs | 646, 543, 488, 507 µs |

On this machine confirmations were overdue so often that the trailer hardly trailed, and the first
row is within the noise: single pairs went from 22% better to 13% worse. The second row forces what
should be the normal state of a machine with cores to spare, and saves 26 to 29%; it also raised p50
from about 2.3 to 3.9 ms under that load. We keep trailing on the strength of that row. A quiet machine
[later bore it out](where-the-delay-goes.md#one-change-after-another).

Tried without effect beyond the noise: leaving the write-ahead log in the page cache. Making the
bookie wait a millisecond to group writes doubled p50 and saved nothing that we could see.
