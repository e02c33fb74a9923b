# Failure detection: fast when the evidence is good, slow when it points at us

A user's stall is detection, then the seal, a commit and the restore. A wrong verdict cannot break a
promise ([fencing](fencing.md)), but it costs every program on that executor a failover, and a wrong
verdict on the whole fleet would be an outage of our own making.

## The rules

*The first two timeouts have since become 100 and 250 ms, [with quicker beats](the-last-hundred-milliseconds.md#silence).*

| Evidence | Verdict |
|---|---|
| An executor's connection drops without a goodbye | evicted at once |
| Silent for over 150 ms | suspect: standbys restore and replay its programs, and drop them if it speaks |
| Silent for over 350 ms (`--evict-after-ms`) | evicted, unless its programs would have nowhere to go |
| A new boot asks for its name | evicted, once it has been silent for 300 ms, so twins cannot take turns |
| Its log has stood still for 5 s while another's moved | evicted |
| It has lacked a link to an anchor for 5 s while another had one | emptied by planned moves |
| It has lacked the checkpoint store for 6 s while another executor, or the leader, wrote to it | emptied by planned moves |
| An anchor's connection drops, its port refuses, and no executor has a link to it | dead at once |
| No executor reaches an anchor, and it has been silent for 20 s | dead |

Anchors get the most patience because their verdict is the only one that closes connections. For a while,
an anchor whose connection had dropped got only 1.5 s, so that a container whose address vanished with it was
missed quickly. But a firewall that restarts looks just the same, and a living anchor's users were reset. Such a
container now takes as long as a power cut, unless it comes back under its name sooner.

The first design waited 2 s for a silent executor and only then began to restore. Restoring on a
mere suspicion is safe, since a replica says nothing, so the wait and the restore now overlap.
Sleeping programs are left out: nobody is waiting for them, and most suspicions come to nothing.

## How low the timeout can go

It began at 1 s, which was then nearly all of a paused executor's stall of 1.14 s. So we logged every gap
of over 150 ms between heartbeats, which are 100 ms apart. Three full-size runs on one 32-core VM
(`crash-at-peak`, `rack-loss` and `drain`, with up to 31 cores busy) had roughly 40,000 beats and one such gap,
of 152 ms. The heart's thread raises its priority where it is allowed to.

At 350 ms a beat may be 250 ms late, five times the worst that we saw, and the same pause stalls users for
0.49 s. Going lower would gain little: the standbys need most of the time between suspicion and verdict.

A machine that is struggling is another matter, and evicting it makes the struggle worse. So an executor
that comes back from a silence earns three times its lateness as extra patience, up to 1.5 s, for 20 s. We
preferred that to an accrual detector, because the pauses that matter are not in the tail of any distribution
that calm times would teach it. A first hiccup of 400 ms still costs an eviction. Raise the timeout on a
network that has those: one lost packet costs TCP 200 ms.

## Doubting ourselves

Silence is counted in the leader's own ticks, which are handled only after every waiting report. A
leader that was paused, or is behind, therefore counts nothing against anybody.

That is not enough. Nodes that gave up on a paused leader have closed their connections, and a reset
can overtake their goodbye, so on waking it might see the whole fleet drop dead. The leader turns
*wary* when it notices a gap between its ticks, when it is newly elected, and while most nodes are
silent (unless the silent executors are all in one rack). For 2.5 s after that, old connections that
drop prove nothing, and silence must last 10 s. While it hears nobody at all, it does not count.

Two costs follow. An executor that dies just after the leader's own pause waits up to 2.5 s longer.
And a leader that is cut off from most executors for over 10 s, but still reaches some nodes and the
stores, does evict the majority: it cannot tell that from their having lost power.

## Measured

With replicated stores on one shared 32-core VM, in the development profile, at load averages of 80
to 280 from other work. Trust the proportions only.

| Nine small programs, five runs each | ms |
|---|---|
| Executor killed: verdict to sealed | 35, 35, 44, 67, 158 |
| sealed to committed | 2, 2, 4, 4, 8 |
| committed to the last program live | 37, 44, 62, 66, 69 |
| Leader killed, until `driftwood status` answers | 59, 61, 68, 71, 84 |
| Leader paused, until it answers | 1,607, 1,631, 1,639, 1,661, 1,661 |

Those ten changes of leader moved no program.

With twelve streaming harnesses of 100 MB, in one run, the worst stall was 382 ms for a killed
executor (four victims) and 1,107 ms for a paused one (six). So about 100 ms was left to do after
the verdict when replicas had been prepared, against about 380 ms without. Two earlier attempts at
that run gave no figures, because the whole machine stopped responding for twelve minutes.

## A wrong guess

A new leader that inherits a half-done failover can seal the log before the executors have found it.
It would then give every program to whichever connected first, and not to the standbys that had them on
disk. We saw this while reading why a test of that hand-over ran one tick late.
Placement now waits until all known nodes have
connected, for 500 ms at most. It also waits 500 ms when a restarted fleet's first executor joins.
