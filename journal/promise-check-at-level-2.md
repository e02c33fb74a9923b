# The promises, checked from outside at level 2

2027-01-08

Since 0.3.0 the format level, the layers and their cipher, the controller's parts, custody of the store, the naming of calls, held forks and the guests' time slices
have all changed. An independent checker, who wrote none of that, held release builds against [the guarantees](../docs/guarantees.md), with every node a process of its own.
It found one bug, which is fixed. No run lost data or gave a wrong answer.

Three commits were built: `f7397c5`, `52b4cd7` with the fix, and `b00015d`. The machine was shared, and had over 400 runnable threads on 32 cores during the runs of the first and the last.
So no time here is a measurement.

## What is promised, and what checked it

| Promise | Checked by |
|---|---|
| Nothing leaves before its causes are durable, a resumed program is as it was, and one incarnation makes progress | Storms; a storm of partitions; the simulation |
| Bytes and closes arrive once and in order. A failover stalls for 30 s at most, and resets nothing. An anchor's death is an error | Storms; reproductions of partitions |
| An effect has one key and one result | Storms; the step from 0.3.0; reproductions of SDKs' repeats, children and backups |
| Clocks never go back, timers fire once, and entropy is not shared | Storms |
| A replay that diverges is revoked. Damaged bytes are never run. One node and its disk can be lost, and copies are restored | Storms; reproductions of disks and stores |
| A guest harms no neighbour, and fails only for its own conduct. Bad input and operators' mistakes get an error | Reproductions of executors, anchors and mistakes |
| Drains stall nobody. `status` is green only when all is well. Confirmed commands stay done | Storms |
| An upgrade is all or nothing. A fork shares no future. Secrets go only where they belong | The step from 0.3.0; reproductions; the simulation |
| All that 0.3.0 stored opens, and old and new nodes refuse each other | The step from 0.3.0 |

Not checked from outside: that costs do not grow with age, replacing an anchor in place, the size of 40,000 programs, skewed clocks, and the promises of SECURITY.md.

## The step from 0.3.0

0.3.0 built one program each in Go, Python and TypeScript, with a list of notes, random ballast and a file. It ran 29 of them, on an embedded cluster and on a replicated one:
asleep, awake with a journal beyond the checkpoint, too young for a checkpoint, failed, forked (one parent removed), waiting for a timer, and with a `POST` under way that could be
repeated, could not, or was half answered. One had a secret of its own, and the data key had been rotated. Then every process got `SIGKILL`.

The new build had to report no problem but the failed programs, and answer at the old URLs with the same notes, ballast and file. The repeated `POST` had to keep its key and its secret,
and the others had to arrive once. Failed programs were replayed and rescued. All were compared again after a failover, and after every executor's disk was emptied. Then they were
upgraded to newly built code, which had to get the notes and, in Go and Python, the file. A controller, an executor and an anchor of each release were started in the other's cluster,
except a new controller in the old embedded one, which has only one.

| Commit | Embedded | Replicated |
|---|---|---|
| `f7397c5` | 12 of 408 checks failed, by the script's mistake | The bug below and that mistake. Another mistake ended the run after the failover |
| `52b4cd7` | 408 of 408 | 409 of 409 |

The script's half answer had a `Content-Length`, and it expected a body that breaks off. The manual says that such an answer arrives whole or is in doubt, and the programs rightly got
0.3.0's 502. Its server also cut those programs' later calls. It now sends chunks, and cuts only the first. The other mistake was to delete the executors' certificates with their disks.

### The bug: a refused executor stopped the old cluster's repair

A new executor that was started beside a running 0.3.0 exited with the right error. But 0.3.0's `status` then said "the journal's copies cannot be counted until the metadata store answers",
and still did 200 s later. The message and the load suggested a starved ZooKeeper, which was wrong. The leader's log had, every 5 s:

```text
a background job failed job=Repair error=the chain `logs/008ec48b770b90da` cannot be read here: it is at format level 2
```

An executor creates its log before it meets a controller. It checked only that it could *read* the cluster's level, which was the same as being able to write it until this release.
One chain of level 2 fails 0.3.0's whole listing, so it repaired no ledger and could not collect the stray log either.

Refusing level 1 outright would be wrong, since after the stop executors may start before the first new leader has raised the level. So an executor now writes nothing until the level has risen,
and exits if the lease is renewed at the old level meanwhile, as a controller does. With that the old cluster was green at once. So was the new one after the step. Before, it had reported one ledger
short of copies for about two minutes, which is how long a stray log is kept. The test in `crates/controller/src/older_cluster.rs` covers the wait. That executors call it was shown only by these runs, since no test has a binary of 0.3.0.

## Storms

A recorder plays users, a model and tools against a replicated cluster for 240 s while nodes are killed, paused, emptied and rolled back, and checks all that each of them saw.
Each seed was new, and was run once. Both passed, with every heap verified.

| Commit | Seed | Programs | Faults | Moves | Outputs | Effects | Worst stall | With outages of a quorum |
|---|---|---|---|---|---|---|---|---|
| `f7397c5` | 814231 | 30, with frequent checkpoints and sleep | 226 | 418 | 407,493 | 6,952 | 13.9 s | 20.8 s |
| `b00015d` | 814479 | 48, under TLS | 246 | 549 | 1,114,768 | 4,638 | 7.7 s | 28.4 s |

Neither dropped unsynced writes, and both had fewer programs than the usual 80 and 72.

## The reproductions of earlier reviews

No script was changed.

| Commit | Scripts | Run | Held |
|---|---|---|---|
| `f7397c5` | Those of bugs that 0.3.0 had fixed: mistakes, disks, stores, partitions, executors, anchors and load | 74 | 69 |
| `52b4cd7` | The four of those that failed under load | 4 | 4 |
| `52b4cd7` | Those of bugs in guests that 0.3.0 had fixed, and of one that is now a limit | 20 | 19 |
| `52b4cd7` | Those of bugs that 0.3.0 had | 29 | 29 |
| `b00015d` | The same | 29 | 29 |
| `b00015d` | Mistakes and full or returning store nodes again, since custody had changed | 9 | 9 |

The failover of a long computation, a known issue of 0.3.0, is among those that held. These six did not:

| Script | What showed | Why |
|---|---|---|
| A power cut needs every node | Nothing ran with two of three metadata or journal nodes | [A known issue](bugs/a-power-cut-needs-every-node.md) |
| NumPy's integers wrap | No verdict | The sum raises `OverflowError`, as in 0.3.0 |
| Failover to an executor without metadata | Not green within 120 s of the start, before any fault | Starved: the journal nodes took over a minute to take writes |
| A metadata node without large packets | The same | Probably starved: `status` called a metadata node down. Its log was not read |
| Failover waits for a journal node that has no entries | A user waited 82 s | Starved: the restarted journal node refused or reset connections for most of that time, so only one of three served. The program was live 3 s after the last reset |
| Controllers on the small side | Not green within 60 s | Starved: the only problem was "every executor is overloaded", which was true. Nobody was reset |

The last four ran at the peak of the load. Each was run once more, with about 50 runnable threads, and held; the stall of 82 s was then 3.4 s. They were not compared with 0.3.0 under the same load.

## The rest

- `make demo` at `b00015d`, with no terminal on stdin, ended well.
- No fresh seed of the simulation failed: 240 at `52b4cd7`, and at `b00015d` 400 each from 814710000, 814720000 and so on to 814750000, and 200 of upgrades and forks from 814760000.
