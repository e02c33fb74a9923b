# A zone full of sleepers

*This change is not in 0.4.0, since it came after the last promise check. It was on the branch `scale`, which is lost, with the cheaper wakes of [the same runs](control-plane-at-full-size.md).*

With 100,000 sleepers on 60 executors, the loss of a zone stalled users for 2.77 and 3.09 s at p99 ([run V](control-plane-at-full-size.md#a-million-and-300-executors-at-their-full-sizes)). The aim is 2 s.
The verdicts came on time. The seals then took a second, against 30 ms in a rack whose sleepers were in the store, and the restores took 0.9 s more.

## The cause

The first guess was that the seals waited for the zone's journal node or metadata node. But with three executors in the zone, and those nodes lost too, they took 0.1 to 0.2 s.
That leader's log had its three evictions 15 to 23 ms apart. All were in one tick, and no seal begins until the tick is over. The timeline had hidden this, since it gives a tick one time.

The leader's one thread went through every sleeper before it served a user:

- An eviction dismissed the executor as the standby of up to 3,300 programs, and marked its own 1,700.
- A seal closed each of those 1,700 spans, and saved each record, which would be saved again with its new owner.
- Every tick then looked at all 33,000 to see whose turn it was.
- Users' head start was 800 ms by the clock. It ran out before the seals did, and again before the restores did.

## What changed

An evicted executor stays in the fleet for a few seconds after its seal (`cluster/remains.rs`). Programs that are awake or asked for leave it at once, and so does a sleeper whose user comes later.
The others leave at 5,000 a second, as before. If it stands by for over 512 programs, those lose it at 20,000 a second.
For them it is as if the seal were slow, which the leader and its successors already had to cope with.

The head start now lasts until the users' programs are live, and for 2 s from the eviction at most. So sleepers' timers and new standbys may wait 2 s, where they waited 0.8 s after the seal.

Two things were not built. Marking the executor's own programs could wait too, but `ps` would then call them sleeping while they had no owner. And seals could begin before the rest of their tick, which would change the order of every small failover.

## What it gained

Release builds of 9e0a2065, without and with these changes, one after the other on the same 32 cores. Filling takes two minutes, so each was run once, and the old build lost one zone. The changes were not timed apart.
The virtual CPUs waited 31 s in the old build's run, and 282 s in the new one's. Neither has the changes of [losing a full rack](losing-a-full-rack.md).

    sudo python3 -m sleepers .. --large 0 --wakes 0 --calm 4 --losses zone zone

| Seconds after the loss | Before | After | After, second loss |
|---|---|---|---|
| Evicted | 0.78 | 0.84 | |
| The last seal | 2.02 | 1.27 | |
| The victims' median stall | 2.70 | 2.08 | 1.96 |
| Their p99 | **2.91** | **2.28** | **2.31** |

**The aim is still missed.** Of what is left, 0.7 s is an election that also had to leave a silent metadata node, and about 0.2 s is the marking. Then a thousand programs take a second to restore, on a machine that was half busy before the loss.
Whether that second is all for want of CPU was not checked.

With three executors in the zone, on eight cores of a busy machine, seals ended 55 to 119 ms after the eviction, against 107 to 201. The stalls did not improve: 1.78 and 1.13 s at p99, against 1.90, 1.20, 1.70 and 1.07.
With `--cores 4` they were 1.99 and 1.79 s, and the late heirs had the same four cores.
