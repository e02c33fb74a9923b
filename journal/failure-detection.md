# Failure detection: one rule, and heartbeats as datagrams

2027-01-01

A user's stall is detection, then the seal, a commit and the restore. A wrong verdict cannot break a
promise ([fencing](fencing.md)), but it costs every program on that executor a failover, and a wrong
verdict on the whole fleet would be an outage of our own making.

## The problem

An independent review measured three things.

- **A frozen executor stalled users for 1.3–1.8 s,** though the timeout was 250 ms. Guests that grew their
  heaps could block the heartbeat's thread on `mmap_lock`, and each time that evicted a healthy executor we
  had added an allowance: up to 1.5 s for one that had been late, 500 ms for a failover's survivors, and
  1 s while heaps grew. Guests now run in worker processes, so the cause is gone, and so are all three.
- **At 5 ms round trips and 0.5% loss, two healthy executors were evicted in 28 minutes.** Heartbeats
  shared a TCP connection, whose least retransmission timeout is 200 ms.
- **An executor that was cut off from the bookies alone stalled users for 5.5 s.**

## The rule

A node has failed once it has shown no progress for a fixed time, while most others have.

| Sign of progress | Suspect after | Failed after | If most share the trouble |
|---|---|---|---|
| An executor's heartbeats | 100 ms | 250 ms | 10 s, and never while the leader hears nobody |
| Its contact with the journal: a commit, or a connection that a quorum accepts | 850 ms | 1 s | not counted |
| Its commits | | 5 s | counted by the share of other logs that are quick |
| An anchor's reports | | 31 s, if no executor has reached it for as long | [not counted](bugs/living-anchors-declared-dead.md) |

A connection that drops without a goodbye is a verdict at once, or for an anchor a reason to probe its port.
Anchors get the most time because their verdict alone closes connections. We once gave 1.5 s to an anchor whose
connection had dropped. A firewall that restarts looks just the same, and a living anchor's users were reset.

On a suspicion the standbys begin to restore, which is safe as a replica sends nothing. All the times are in
[`timeouts.rs`](../crates/protocol/src/timeouts.rs), which fails to compile if they stop fitting together.

**The leader doubts itself.** It counts time in its own ticks, which come after all waiting input, so its pauses
and backlogs are held against nobody. After a long pause, an election, or a silence of most nodes that is not one
rack's, each node is in doubt for 2.5 s. The doubt now ends for a node as soon as it connects afresh, so an executor
that freezes just after a change of leader is evicted as quickly as any.

**A log's wait is counted from when a commit was due.** It used to count from the last commit, and an idle log
commits every 500 ms, which would have left an idle executor only half of its second.

We did not take an accrual detector: the pauses that matter are not in the tail of any distribution that calm
times would teach it, and a timeout that adapts is how the stalls came to add up.

## Slow, or out of reach

A commit that does not come was one sign, with two timeouts: 1 s, or 5 s near an election or a slow spell. It was too quick for a journal that is
unevenly slow, and too slow for a cut near an election. No choice of times can fix that, since both look alike.

So a log that has waited 150 ms opens connections to its ledger's bookies. The kernel accepts those however slow the disk is, and they cost
a bookie no TLS. A read would have queued behind the same disk. The second now applies only to an executor that gets neither commits nor connections,
which includes one whose I/O thread is stuck. A new leader takes all but 250 ms of such a wait on trust.

The slow journal's first trial evicts nobody in its 130 seeds, all of which `make test` now runs. On real processes, with an executor in a network
namespace of its own and the bookies' packets to it dropped, users were served again after these times (debug builds, at a load of about 100):

| The leader was killed | never | with the cut | 0.5 s later | 0.9 s later | 1 s later |
|---|---|---|---|---|---|
| Seconds from the cut | 1.11, 1.15 | 1.44 | 1.08, 1.11 | 1.38, 1.31 | 1.43 |

An executor that lacks only the metadata store can write its log, but read no other. It now says so, once a read or a change of ledger has
gone unanswered. Failovers avoid it from then on, and after 5 s in which the leader's own commits go through, its programs leave. The first
program to be sent there still waits about 7 s.

## Two ways to survive loss

**Tuned TCP** (commit `89fd877`) keeps the one connection, and sets `TCP_THIN_LINEAR_TIMEOUTS` and a least
retransmission timeout of 20 ms. It is 25 lines.

**Datagrams** go to the UDP port of the same number, 49 bytes each, signed with a key that the leader makes for each
boot and sends over the control connection. A serial stops replays. The whole vitals, about 300 bytes of JSON, stay on
TCP at a tenth of the rate. Until the leader says that datagrams arrive, and whenever they stop, vitals go at the full rate, so
a network without UDP works as before.

Each ran as an idle local cluster of eight executors in a network namespace, with 2.4 ms added to every packet (a
measured round trip of 5.7 ms) and nftables dropping packets at random. These are single runs of debug builds, at raised priority, on a shared
machine at load averages of 140 to 570. The datagrams' run at 1% had replicated stores, and the others embedded ones.
"Plain TCP" is the datagrams' build with all UDP dropped. The runs came before the first three changes under "What failed".

| | Loss | Minutes | Suspicions | Evictions |
|---|---|---|---|---|
| Plain TCP | 1% | 30 | 62 | 49 |
| Tuned TCP | 1% | 25 | 5 | 0 |
| Datagrams | 1% | 30 | 0 | 0 |
| Plain TCP | 5% | 10 | 437 | 302 |
| Tuned TCP | 5% | 10 | 129 | 2 |
| Datagrams | 5% | 10 | 0 | 0 |

Tuning gets most of the way, and would have met the goal of no eviction at 1% in this run. We chose datagrams because they
have more margin, raise no needless suspicions (each restores all of an executor's programs), and carry on while a connection is
being replaced: in the run at 5%, an executor hung up on the leader and came back unsuspected. And the option that sets the timeout needs Linux 6.15.

In the simulation, 30 minutes at 1% evicted nobody with datagrams in six runs, and 10 to 17 executors in three runs without. Its
TCP always waits 200 ms for a lost packet, so it cannot judge the tuning. Over 20 seeds each, it evicted a frozen executor after 225–300 ms,
and one without bookies after 1,061–1,525 ms, of which an idle one spends up to 500 with nothing waiting.

We did not build several observers, as in Rapid. They would tell a bad path to the leader from a dead executor, but an
executor that the leader cannot reach has to go anyway, and each would send several heartbeats for one.

## What failed, and wrong guesses

- **Small heartbeats did not make an idle cluster cheaper.** With 30 executors, the leader took 90–136 ms of CPU a second with
  datagrams and 112–127 with JSON on TCP, and each executor's heartbeat thread about 6 either way (three samples each, on the
  loaded machine). The cost is in waking up. So the leader no longer wakes for a datagram, but reads them whenever it wakes
  for something else. Side by side again, that took 86–103 ms against 185–199. An executor still wakes 40 times a second.
- **The first fallback would have fed an overload.** It took two vitals with no datagram between them for a blocked port. A leader
  that is behind reads vitals in bursts, and would have asked the whole fleet for four times as many. It now decides at a tick.
- **One witness is thin evidence.** We first made the simulated journal slow by giving each request to each bookie a delay from
  zero up to 0.05, 0.5 or 3 s. In 3 of 130 seeds an executor was evicted. In the two that we traced there were only two executors, and the
  other's commits happened to be quick while this one waited a second. For a while we changed the trial, to have every request take
  at least 0.4 s, which only hid it. It is [as it was](#slow-or-out-of-reach) again.
- **A new leader that inherits a half-done failover** can seal the log before the executors have found it, and would give every
  program to whichever connected first. Placement waits until all known nodes have connected, for 500 ms at most.

## What it costs

- An executor that can connect to the bookies, but whose open connections are dead, now takes 4 to 5 s and not one.
- A hiccup of 300 ms evicts an executor, every time. Raise `--evict-after-ms` on machines that have those.
- An executor whose datagrams arrive but whose control connection is dead is evicted 3 s later than it was.
- A leader that is cut off from most executors for over 10 s, but reaches some and the stores, does evict the majority.

## One commit elsewhere proved too little

2027-01-01

A log's wait for a commit counted whenever any one other log was not waiting. Under a journal that is slow for all, that passed the simulation's
130 seeds by luck: a change to the timing of entries made two fail, and of 800 seeds, three did. Each tick of the wait now counts by the share of the
others that are committing. None of the 800 fails. The price is that two stuck logs of three take 10 s to be evicted, not 5.
