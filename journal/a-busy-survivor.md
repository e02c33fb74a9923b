# Two stalls that only separate machines showed

2027-01-01

A rehearsal of the large run: four four-core executors with 55 harnesses of 50–150 MB each, at 200 events a second, with mutual TLS and
every file dropped from the page cache before each fault. The VMs were 65–80% busy in calm times, and lost 4–10% to their hosts. One run.

| | Victims' worst stall | Bystanders' |
|---|---|---|
| An executor cut off | 1.1 s | 0.7 s |
| Another's power cut, three minutes after the first came back | **5.9 s** | 0.9 s |
| No fault: the worst of each ten seconds | | **0.3–0.7 s** |

## We dropped good standbys

In the second failover, two thirds of the programs were live within 0.9 s. The rest spent up to 5.2 s fetching whole heaps from the store.

When the first executor came back, the controller had moved a fair share of standby duties to it, and told the old standbys to let go at once. A planned move
dropped its program's standby too. So 84 of 220 programs were unprotected, and 21 still were three minutes later, since downloads are
[paced](sharing-a-disk.md).

| Option | |
|---|---|
| Download faster | It shortens the gap but does not close it, and takes CPU from the busiest machines. |
| Never move a standby | A new executor would protect nobody, and an old one's disk would fill. |
| **Let a candidate download first,** two at a time for each executor, and only then switch | The candidates need not be saved: a new leader chooses again. |

## A fair scheduler is unfair to a collection

The calm stalls hit single users, at the start of a turn or in mid-answer. We took them for long computations, chiefly Go's collector, which does not yield.
With 14 guests runnable on each core, an even share turns 25 ms into 350.

The other guests would hardly notice waiting instead, because their tokens just [gather](gathering-events.md). First come, first served would be right, and the kernel has no such class
for the unprivileged. Longer time slices do not help either: the guest pays for its burst afterwards, with its next tokens.

So a worker whose guest uses up a time slice raises its own weight ninefold until it blocks, for at most 300 ms at a stretch and a tenth of its time.
A worker that is being restored has that weight too. 84 harnesses on four cores of a heavily loaded machine, one run each, which says little:

| Settled | p99, ms | Worst, ms |
|---|---|---|
| Even shares | 377 | 672 |
| **Favoured** | 38 | 172 |

Going back up needs `RLIMIT_NICE`, which the systemd unit grants. Without it, shares are even once a program is live.

## Smaller things in the same path

- A standby's small drafts went to a new worker as bytes, through a socket that holds 200 KB. Each refill waited for a turn on a core, 45 ms in all. Now each goes as a file.
- Each doubling of a process's table of descriptors waits for an RCU grace period, and a failover opens hundreds of files. The executor now grows it at the start. We did not measure that alone.
