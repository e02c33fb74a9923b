# Deterministic simulation

Tests of real processes manage a few faults a second, and a failure among them rarely comes back.
`crates/simulation` runs a whole cluster on one thread in virtual time, with every choice drawn from
one seed.

```sh
cargo run -p driftwood-simulation 42                     # one seed, with every node's log
cargo run --release -p driftwood-simulation 0 10000      # a range; start one per core
```

**Real:** executors with Wasmtime, checkpoints and replay; anchors; controllers with their election;
the journal and the BookKeeper client, down to its wire format. **Stand-ins:** TCP, the bookies, the
metadata store and the object store, each as weak as its contract allows. **Not covered:** ZooKeeper
and its client, the executor's disk cache, userfaultfd, TLS, the HTTP API, components, guests that
compute for long, and races between threads.

A seed draws a cluster of 8 to 14 machines and gives up to three programs users. Then comes one of:

- a *storm* of overlapping faults, from 21 kinds, while an operator moves, drains, stops and retries.
  About half the faults lie in wait for a delicate moment, such as a fence or the saving of a program;
- a *siege*: one machine or rack is out for 40 s, and nobody may wait for more than 30 s;
- a storm during a siege of 55 s, so that the cluster has to recover from overlapping faults while a machine is still out.

Afterwards every program must answer through every anchor, and the controller must report no
problem. Some seeds go on to lose a (second) journal disk and all power, and one in ten waits for
storage to be reclaimed. The guest stamps each output with a hash of all that it has observed. Users
and servers check those stamps, their own bytes, effects, timers and closes. They accept a broken
connection, a refusal, a failed or repeated effect or a revoked replay only for [a named cause](excuses.md) that touched that very stream
or program. Stalls are timed throughout, from the last fault and while there is a quorum. Any panic fails the seed.

## How a process is simulated

The nodes call `tokio::spawn` and `tokio::time` freely, and a pause has to stop all of one node's
tasks and none of another's. Only the last of these was built, so there are no figures to compare.

| Option | Why not |
|---|---|
| One runtime for all | It cannot tell whose a task is. A paused node's timers would go on firing, and counting ticks is just how nodes tell their own pauses from others' silence. |
| turmoil | It steps every host at a fixed tick. At 1 ms that is 1,000 turns a second for each idle node. |
| **A runtime per process, given a turn when an event concerns it** | Tokio does not say when its next timer is due, so each also gets a turn every 5 to 25 ms. Timers fire up to that much late, and never early. |

Every fault is given its end when it begins, so a partition is only a later time of arrival. Two
things in Tokio depend on chance that no seed controls: the order in which a runtime drops its tasks,
so the simulation closes a dead process's sockets itself, and the order in which a `watch` wakes
several waiters, so the anchor no longer uses one for its settings. A test plays 40 seeds twice and
compares a digest of every byte sent.

That test later caught `watch` twice more: among holders, and where a node's calls to all controllers wait for it to
lose its leader. Seed 1017 took two courses in six runs, whose logs parted just after such a loss, since the calls
dialled again in a random order. Both now use `driftwood_net::watch`, which wakes in the order of waiting.

Seed 1006 still had another digest in 8 runs of 31, with the same log. A dump of every byte sent showed `paused_ms`
2 ms apart. Reading an executor's vitals counts its pauses, and another simulated process did so by its own runtime's
clock, which starts at the real time. A machine's uptime now comes from its own runtime, whoever asks.

A seed covers about 20 s, and takes about 85 ms in a release build on a shared 32-core VM. We had
expected the release build to be twice as quick as the test build, which took 95 to 115 ms. The profile is flat.

## Showing that it can fail

The `sabotage` feature switches off one safeguard on one thread. Only this crate's tests enable it,
and a release build with it does not compile. For each safeguard, a test finds a seed that fails
without it and passes with it.

| Without | Hook | What peers see |
|---|---|---|
| the output gate | executor | a reset, or a fork |
| a draft's wait for the journal | executor | a lost program, once a second failure takes the draft |
| log fencing | simulated bookie | a reset, or a fork |
| anchor fencing (the epoch check) | anchor | a reset, a stall, or a repeated effect |
| de-duplication | both ends of a stream | bytes twice |
| the divergence check | runtime, and a stream's sender | a fork, once one executor's machine code multiplies wrongly |
| fsync | simulated bookie | after a power cut, a fork or a lost program |
| the relay of a program's end | controller | a stall, for the user of a stopped program at an anchor that no controller reaches |

Two hooks are in the stand-in because there the work is a bookie's. They show that the checks notice,
and say nothing of how a real bookie is configured or of the embedded journal's own sync.

At first three of the first six went unnoticed, which was the most useful result of all. The two kinds of
fencing cover for each other except in a window of milliseconds. Two faults were added that aim
there (an executor cut off from the controllers only, and a link held up too briefly to be dropped),
and then storms of a single fault among busy programs, which are now one seed in ten. In those, about
1 seed in 17 misses log fencing and every second one misses anchor fencing; in mixed storms it was a
few in a thousand. The receiver's dropping of duplicates was never missed on its own, because senders
resume exactly where it is, so that sabotage disables both.

A draft that is ahead of the journal went unnoticed too, in 1,500 seeds of five kinds of storm: it does no harm
until the heir has died as well, before its first checkpoint. So one more fault cuts an executor off from the
journal and then kills it. In storms of that, 2 seeds of 200 notice.

## What it found

Fifteen bugs, and [three more](bugs/the-first-list.md#found-once-the-checks-excused-less) once its checks excused less. The fifteen are listed in [bugs.md](bugs/the-first-list.md). One fired timers early, two broke connections, one leaked, and the
rest cost time or gave a wrong message. No seed has shown a fork, a gap, a duplicate or a changed effect.

The first long run had 59,500 seeds: ten processes got no further in 18
minutes on an overloaded VM. At commit 9260f57 they covered 310 hours, with 597,868 faults, 319,958
moves and failovers, and 2.1 million effects. One seed failed, because the first fix for early timers
was incomplete.

The second, at 40a44db, played **100,800** new seeds from 1,000,000 on, in under three minutes on nine eight-core
VMs: 525 simulated hours. **One failed.** In seed 1050318 the leader was cut off for 40 s from one anchor
and one executor, and that executor's program was stopped. Neither the order nor the program's end could reach them,
so its user waited for the partition to heal. Half of all sieges now stop a program early on, and some cut off an executor
and an anchor together.

The third played 48,000 new seeds, or 287 simulated hours, with the faults that had been left out. It ran in six batches
on a shared 32-core VM while the code changed. The first 29,000 [found three bugs](bugs/the-first-list.md). The last 19,000 came after those
were fixed, and one of them fails: see below.

With [narrower excuses](excuses.md), 6,800 seeds found three bugs. After those were fixed, 10,000 new seeds ran while the code changed, and
[one found a fourth](fencing.md#a-leader-that-can-finish-no-failover).

## What it leaves open

**An anchor that no executor can reach** can serve nobody. If the controller hears it, it is not declared dead, since that
would reset connections which may yet go on. So its users may wait until the partition ends, and so may a stream to a
server that cannot be taken from it: a raw connection, an answer that has begun, or an effect that must not be repeated.
The check for stalls excuses these. Carrying links through a third node would close the gap.

**A bookie that restarts while another is down** is not believed about the ledgers that were open, so sealing one of those [waits for the other
to return](bugs/a-seal-waits-for-a-dead-journal-node.md). The check counts that as a time without a quorum, and [the guarantees](../docs/guarantees.md) list it as a limit.
`expected_failure_programs_fail_over_while_a_rack_is_down_and_another_bookie_has_restarted` plays it without that excuse.

## Two seeds for which the guest was to blame

Seeds 7002429 (at b5e311a) and 700307 (just before 0756ba7) failed the check for stalls. An independent review decided that the test was wrong.
In both, a user had uploaded 1.7 MB, the guest was echoing it with a blocking write, and that user's anchor was then cut off from the executors for
40 s. So the guest's other user waited too. Driftwood could end such a write only by resetting a connection whose anchor lives, or by buffering
without bound, and it promises to do neither.

The guest is text in the binary, so another could be put into the very builds that had failed. With blocking writes both seeds failed again, at
the same millisecond. With writes that do not block, both passed. That is weak evidence, since the run takes another course at the first full
connection, so the case was made common instead:

- In sieges by `CutFromExecutors` and `Partition`, the only plots that keep a living anchor from the executors while stalls count, the guest's connections to
  users do not block. What does not fit waits for that user alone. In all other plots it blocks as before, so programs are still saved in mid-write.
- In those sieges, one turn in ten of the first four seconds is such an upload. It used to be one in a thousand.
- The check for stalls is unchanged.

`effects_leave_an_anchor_that_only_the_controller_reaches` now fails with a stall if the guest is made to block, and passes if not.
