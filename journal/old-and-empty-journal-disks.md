# A bookie that restarted may have forgotten anything

An entry is acknowledged once two of three bookies have it. To end a ledger, stock BookKeeper fences
it and stops at the first entry that two bookies say they lack. That is sound only if a bookie never
forgets. In an earlier prototype, one bookie restored from an old copy of its disk and another that
merely lagged agreed that a ledger of 200 acknowledged entries had 100. An old disk also forgets
that a ledger was fenced, which hands a zombie its quorum back.

An empty disk is noticed, by BookKeeper's cookie, but then the node will not start until an operator
steps in. An old disk is not noticed at all, and cannot be by looking at it.

## Options

| | Verdict |
|---|---|
| BookKeeper's data integrity check, forced at every start by deleting a cookie | Saved all 200 in the prototype. The bookie then relies on the others to catch up, and a power cut, after which all three would, was never tried. |
| Wipe every bookie that restarts, and refill it | A power cut would wipe them all. |
| Wait for all three bookies at every seal | Safe, but one paused bookie would then stall every failover. |
| **Count boots, and believe only a bookie that has not restarted** | Chosen. It lives in our client, and costs a seal one read. |

## The rules

- `driftwood node journal` raises the bookie's boot count in ZooKeeper before each start. A ledger
  notes the counts of its bookies.
- A ledger ends where **two bookies that have not restarted** lack an entry, or **all three** do.
  A bookie that the ledger was created without counts as one of the two, unasked. The transaction that closes it checks the counts again.
- A writer connects before its ledger exists and never reconnects. A restarted bookie is out of its
  reach, so what that bookie remembers of fences does not matter. The writer moves to a new ledger
  about a second after it loses a bookie, and again once three answer.
- A closed ledger notes the boot during which each bookie had all of it. When that boot is over,
  repair reads the copy through and fills it in; when the bookie is gone and there is another, it
  makes a new copy. BookKeeper's autorecovery is off, since it closes ledgers by the stock rule.
- The launcher writes the cookie itself, so any disk is accepted, except one from another cluster.

Two cases came to light only while writing the rules down as a state machine. Bookies do not check
checksums, so a power cut can leave a torn entry that nobody else has; taken as an error, it would
keep its ledger from ever ending, so it counts as an unreliable "I lack it". And a bookie serves an
entry before it has synced it, so recovery writes the unconfirmed tail back even to bookies that have
it.

## Deleted ledgers

Deleting a ledger also deletes its fence (apache/bookkeeper#4462). The first plan was to keep a dead
executor's last ledgers until its process was known to be gone, which for a lost machine is never.
Version 4.18 turns out to remember such fences in memory for seven days. Memory is enough for a
writer that never reconnects, and a writer stops believing acknowledgements after six days on one
ledger. So logs are deleted whole. What remains is a machine whose monotonic clock stands still for a
week while its TCP connections outlive the bookies' keep-alive probes.

## Evidence

With real processes (`crates/driftwood/tests/journal_nodes`), the prototype's loss is replayed with
an old disk and with an empty one: recovery refuses to answer without the third bookie, and then
finds all 200. Other tests wipe all three bookies in turn, kill every node at once, and wake a zombie
after its fence was forgotten and after its ledger was collected.

`crates/journal/tests/simulation.rs` runs the real client against simulated bookies that pause, lose
power and go back in time. 100,000 seeds passed once; 1,000 run in `make test`. To see that it can
fail, we broke one rule at a time:

| Rule broken | First seed to fail | How |
|---|---|---|
| Believe every bookie, as the stock client does | 62 | committed entries cut off |
| Do not check boot counts again when closing | 5,773 | committed entries cut off |
| Do not write the tail back | 20 | the run never ends |
| Repair ignores restarts | 7 | an entry lost with two bookies gone |

The second is beyond the seeds that `make test` runs.

One mistake got past all of this at first. A read of an open ledger stops when two bookies lack an
entry, and the journal reported that as `Missing`, on which an executor gives the program up. An old
disk and a lagging bookie could thus not shorten a log, but could make it look short. The simulation
allowed any read to fail, so it took reading the caller to see it. Now only the chain can say
`Missing`, and the simulation checks the kind of error.

## Limits

- **Sealing can have to wait.** If one bookie of an open ledger has restarted and another is down,
  [the end is truly unknown](bugs/a-seal-waits-for-a-dead-journal-node.md), and the seal waits for the one that is down. A live writer leaves such a
  ledger within about a second, so this takes a dead executor and two bookie faults together, or a
  power cut after which a bookie stays dead. Starting a node at that address with an empty disk ends
  the wait, and is safe if the other two disks are current.
- Two disks that are changed or emptied [make a seal wait](bugs/unmounted-journal-disks-set-programs-back.md). Two that go back to a copy from the same boot before repair has run between them can lose entries, as with any two-of-three
  quorum.
- A copy is checked when its bookie restarts and whenever it is read, and [by a scrub](bugs/bad-journal-copy-went-unnoticed.md).
- A replacement machine must not take over an address while the old process still runs. On one
  machine the port ensures that.
