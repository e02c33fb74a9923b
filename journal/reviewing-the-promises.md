# Reviewing the promises

Tests written beside the code share its blind spots. So somebody who had written none of it listed what is
promised, which became [docs/guarantees.md](../docs/guarantees.md), and tried to break each item from outside.
What that found is in [bugs.md](bugs/the-first-list.md).

## The checker came first

It accepted any failed or repeated effect for 30 s after any anchor died, and chaos kills an anchor about that
often. To be strict it has to know which anchor an effect used. Only the last of these was built.

| Option | |
|---|---|
| Have the anchor name itself in a header | Changes what is tested, and attempts would differ. |
| Find each connection's process in `/proc` | Exact, but a scan for every connection, and only on one machine. |
| **Take it to be the user's anchor** | Free, and holds the executor to its own rule. It could raise a false alarm if a link is down, and has not yet. |

A second check, `crates/lab/audit.py`, reads a record of all that was sent and got, and shares no code with the
first. Its only objections so far were its own mistake: it did not know `retry = "never"`, and now is told.

## Random faults

`driftwood-lab chaos workloads/chaos.json --replicated --programs 8 --heap-mb 1-4 --gap-ms 700 --record FILE`, on
debug builds, several clusters at once, on a shared 32-core VM with a load average of 70 to 340. In each round
one cluster had `--hostile`, and others `--strict` or `--never-retry-tools`. Each round was on newer code.

| Seeds | Each ran for | Faults | And moves | Events checked | Worst stall | Promises broken |
|---|---|---|---|---|---|---|
| 11 to 14 | 300 s | 1,095 | 420 | 567,800 | 10.1 s | none |
| 21 to 23 | 400 s | 1,095 | 409 | 545,488 | 12.1 s | none |
| 31 to 34, at 09a7b3c | 320 s | 1,236 | 410 | 631,648 | 8.2 s | none |

The first round had 202 kills, 241 pauses, 146 wiped disks, 34 old ones, 129 corrupted, 238 full, and 105 drains.
Faults last up to 6 s and overlap, so the stalls say nothing about the speed of one failover. Some moves were
refused because no other executor was up.

Chaos found no bug. Its faults are short, and it never takes a quorum away, so long outages were tried by hand:
all of ZooKeeper paused for 35 s, two bookies for 45 s, a dead store for 39 s, a wiped store, a real `ENOSPC` on a
tmpfs under the embedded stores, garbage on every port of an embedded cluster, and a C guest asleep through two
crashes. The dead store found the one bug in Driftwood itself.

## Autobahn

`crates/lab/autobahn`, with version 25.10.1 of the suite and an echo server on `github.com/coder/websocket`.

| Cases | Natively | Through an anchor | While being moved | Moves |
|---|---|---|---|---|
| 1 to 7 and 10: the protocol | 168 pass, 76 fail, 3 inform | the same | the same | 490 to 694, in three runs |
| 9, 12.1 and 13.1: size and compression | 90 pass | the same | the same | 298 |

No case did worse than natively. The 76 are invalid UTF-8, which that library does not look for. The other 180
cases of compression were not run. While the guest was compressing without rest, one move took up to 49 s to
prepare, since a replica cannot gain on a program that never waits.

## The repeat

A second independent review ran the same chaos at ce418a1: 1,222 faults on four clusters. Three kept every promise and passed the audit.
**The fourth lost data,** through [a deposed ZooKeeper leader](bugs/the-first-list.md#found-by-the-last-review).

After the fix, at 654160e, a third review ran that seed and two others again: 925 faults, no promise broken, and a worst stall of 8.4 s.

## After drafts and quicker evictions

Since cddcc58, owners send [drafts](drafts.md), executors are [evicted sooner](the-last-hundred-milliseconds.md), and bookies write into
zeroed logs. Blind chaos seldom hits an owner together with its standby, or a log as it rolls. So an independent review repeated the chaos and added
[`targeted_faults.py`](../crates/lab/README.md#what-goes-wrong), which looks first. A full set of ambushes is eight clusters: pairs among heaps that churn, brief pauses and
zombies, rolling logs, a wiped bookie between two failovers, sleepers under TLS, Python, TypeScript, and a rolling upgrade from cddcc58.

All had replicated stores and debug builds, on 20 cores of a shared VM with a load average of up to 250. The lab and the audit judged each.

| Code | Clusters | Faults | And moves | Events checked | Worst stall | Evictions in ambushes | Of those, unprovoked |
|---|---|---|---|---|---|---|---|
| fb23b11 | 4 of chaos, 320 s | 1,175 | 430 | 592,292 | 8.8 s | | |
| fb23b11 | 5 ambushes, 180 s | 601 | 39 | 374,295 | 4.8 s | 226 | 0 |
| fb23b11 | 8 ambushes, 150 s | 578 | 40 | 481,024 | 6.4 s | 392 | 0 |
| cf89add | the 8, and 5 of chaos for 180 s | 1,377 | 346 | 909,228 | 9.3 s | 362 | 1 |
| f9507a0 | the same | 1,487 | 362 | 944,657 | 6.7 s | 412 | 0 |

The simulation played 10,000 new seeds at each of the three commits, and none failed. The last two had [its new guest](simulation.md#two-seeds-for-which-the-guest-was-to-blame).

**No promise was broken.** There were three findings:

- One cluster of the first row failed, and the record showed that [the checker was wrong](bugs/the-first-list.md#found-by-the-review-after-drafts): the answer that broke off
  had been going through an anchor that was killed. Both checkers now excuse that case, and only for the anchor that the user had just left.
- The simulation's two failing seeds were its guest's doing.
- One healthy executor was evicted, a quarter of a second after another, when the load average was over 120. It was back in 0.1 s, and no user of that cluster
  ever waited more than 1.3 s. We did not find out what held up its beats.

Two of the first ambushes were weaker than they looked. Brief pauses earn an executor more patience, so only 23 of 197 ended in an eviction; `zombie` now waits for the
verdict. And the first upgrade restored nobody from drafts, because `driftwood up` keeps an older executor's ports; the script now adds the one for drafts.

Not tried: cutting real power, which a kill does not imitate, partitions between real processes, rolling back, and outages of more than about ten seconds.
Cached look-ups of ledgers were not aimed at, beyond moves and failovers that follow each other within their three seconds.

The whole check was repeated at `b595d73`, after the last change to the code: 13 replicated clusters, 1,510 faults and 10,000 fresh seeds. No promise was
broken, no healthy executor was evicted in the eight clusters that count that, and the worst stall was 7.4 s.

## After lazy memory, upgrades and forks

An independent check wrote its own guest, client and checker, which recomputes each heap from what clients sent and got back. It caught four errors that were planted in a record.
It ran 13 replicated clusters on one loaded machine, each with six programs of 30–50 MB, and **found no promise broken.**

| | Two earlier builds | `11da72d` |
|---|---|---|
| Faults, with wiped executors, damaged caches, and store disks corrupted or rolled back | 711 | 439 |
| Failovers and moves | 946 | 551 |
| Outputs, and effects | 2.1 million, 11,402 | 1.6 million, 7,300 |
| Upgrades, forks, and anchors replaced | 79, 162, 202 | 30, 107, 109 |
| Worst stall | 11.8 s | 9.6 s |

It had no partitions, power cuts, full disks, wrong clocks, TLS, raw TCP, slow readers or guests other than Go. It did not check promises 11, 13, 14 and 19, and checked 1, 2, 4, 6, 15 and 20 only indirectly.
