# Alarms, and a host that a program can call

## The problem

A background agent's timers live in its heap, so an upgrade loses them. They also run on the monotonic clock, which leaves out every failover
and, for a long sleeper, every change of leader. "At nine tomorrow" could be neither kept nor kept on time.

## Where alarms live

| Option | Why not |
|---|---|
| In the metadata store, fired by the leader through an anchor | Setting one would be an effect, and firing one a second effect, each with its own doubt. It needs a controller, and 100,000 a minute would be 200,000 writes. |
| In each SDK, on top of timers and the state handler | Three copies, and an author who forgets the handler loses them. |
| **In the host's state, beside the sockets** | Chosen. Checkpoints, the journal and the output gate already make that exactly-once. |

Firing is two records in one chunk: the request, and the alarm's removal or next time. Any lineage has both or neither, so nothing is de-duplicated anywhere.

## The answer is journaled, not computed

Everything else in the host is a pure function of the guest's calls, and is replayed by running it again. For `self.driftwood` that would have made
the cron library, the JSON parser and the wording of every error part of the stored format. So a request waits, and only a live program answers it:
it journals what it changes and the bytes of its answer. That costs some 200 bytes of journal a request. It also let tickets, which need a key, be added as one more route.

The host needs no rule, but a level-1 journal may hold a refused attempt to reach that name. So the rule is added to the record that grants a program its
egress rules, which each incarnation of this release makes. Old journals replay as they did, and old modules get alarms too.

## Upgrades

- Old code that has been asked for its state fires nothing. Otherwise it could handle an alarm that its state knows nothing of.
- New code runs before the hand-over, and commonly sets its schedule at start-up. We considered giving it an early copy and merging later. A merge has no good answer for
  "set it unless it exists" when the alarm fires in between. So its first request begins the hand-over, as listening does, and is answered from the old code's final set.
  The price is that users wait for whatever start-up work follows that request.
- Setting the same cron pattern again keeps its next time. Without that, code that sets its schedule at every start skips a time that falls in its own upgrade.
- A mistake, found by reading: a failed program's rescue uses the same trial, and at first waited for alarms that would never come. A guest that would crash on the answer then looked well.

## Sleepers

A sleeper's timer is an uptime, and is shifted at each failover so that the stall does not count. An alarm must not be, so a sleeper has both, and the leader keeps
a second queue by the wall clock. A wake fires nothing by itself, so a leader with a wrong date only wakes a program early or late.

Many alarms are set for the same round time, and a cluster wakes about a thousand long sleepers a second. So a program gets its executor ahead of time, by a sixteenth of its sleep and two minutes at most.
A fixed lead would have kept every program with a near alarm out of the store.

## Measured

`benchmarks/alarms.py` set 100,000 alarms for one minute in 200 programs, on a replicated cluster. These are one run each, side by side on a quiet 32-core VM, with a release build of `bca94e74`.

| | Lost, repeated or early | Late by, ms: median | p99 | Worst |
|---|---|---|---|---|
| No faults | 0 | 2 | 3 | 17 |
| Two executors killed, and every program upgraded | 0 | 2 | 3 | 131 |

Those programs were on executors. 100,000 alarms of as many long sleepers have not been tried, and would be bound by the rate of wakes.
