# No verdict by the clock

2027-01-01

## The problem

A chunk said how many 2 ms time slices its guest had used between two host calls, and a replay that used 16 times as
many, and 2,000 more, was revoked as an endless loop. We had argued that slices are not a clock, because they stand still
while a process is stopped. They do pass while a guest waits for a page. An independent review put a standby's layers on
a slow disk and had ten programs scan their heaps just before a failover. Faithful replays were declared diverged.

No factor is safe: a recording reads memory at gigabytes a second, and a replay may wait for a disk on every 4 KiB.

## Telling an endless loop from a slow replay

| Option | Why not, or why |
|---|---|
| A larger factor, or CPU time instead of slices | Still a stopwatch. CPU time also differs with the processor, its caches and its neighbours. |
| Journal a count of instructions or of loop iterations | Exact, but the recording must count too. Fuel [cost 1.11 to 1.50 times](record-and-replay.md), and our own counter [6 to 22%](interruption.md), on every event of every program. |
| The processor's counters | Not exact, and many virtual machines have none, ours included. |
| Notice that the guest's state repeats | Free until needed, and sound. But a guest's locals can be read only at a host call, and a loop that counts never repeats. |
| **Never give up on a replay** | The endless loop needs an operator. |

At first only the last was built: a divergence needs a bug of ours or a faulty processor, while a slow disk is an ordinary day.
But that broke the promise that a divergence is stopped, so [we now pay for the count](bugs/diverged-replay-loops-for-ever.md).

What the limit also did was to free the thread, which a replay held until it ended. Now:

- A replay runs in jobs of 20 slices, and can be dropped between any two. `stop` and an abandoned move end it.
- After 25 jobs without a host call it gives up its turn among the restores, and moves to the low-priority threads.
- From then on `status` lists it as a problem, and `inspect` shows its epoch, log, position and host call.

Time still decides priority and what the operator is told. Neither can be wrong in a way that lasts.

## The other clocks

We read every use of a duration of minutes or more, and every path to `failed`, `diverged` and a deletion.

| Clock | Finding |
|---|---|
| Five executors give a program up, each within 60 s of the last, and it is `failed` | A verdict: slower failures were retried for ever. We first counted from the program's last checkpoint instead. But every reason to give a program up is a machine's, so [now no count fails it](bugs/the-first-list.md#found-by-damaging-the-checkpoint-store). |
| A guest that computes for ten minutes is `failed` | [Gone already](long-computations.md). |
| A silent node is evicted; a move's round takes over 60 s | They start a seal or drop a replica, which are safe at any time. |
| A log that nobody claims for two minutes is deleted | Its boot is first saved as over, so it can never be given a program. |
| Machine code unused for 15 minutes, and stale drafts, are deleted | Both can be made again. |
| A dead boot's log is swept for a day | It only collects what a zombie left. After that an empty ledger could leak. |
| A writer stops believing its bookies after six days | See below. |

## The one that remains

A bookie drops a ledger's fence together with its data, and then remembers it for seven days. So a writer stops believing
acknowledgements after six, by its own monotonic clock. That fails if a sealed executor's clock stands still for a week
while its connections to two bookies stay open. We found no way around the bookie's timer that we would pay for:

| Option | Why not |
|---|---|
| Keep a sealed log's last ledgers until its writer is known to be gone | For a lost machine that is never, and they hold data that `rm` promises to delete. |
| With each entry, read the one before it, to see that the bookie still has the ledger | It doubles the requests to the bookies, which are the largest cost of a thin load. |
| Once the data is collected, create the ledger again, empty and fenced | The gap between the two still rests on the seven days, and every failover leaves ledgers for good. |
| Check the wall clock as well | Another clock. |

So it stays, and the architecture names it. The journal is one fence of three. The controller adopts nothing from a boot
that is over, and an anchor refuses it once it has heard from any controller since the seal. For a peer to see the zombie's
output, an anchor must also have been out of touch for that week.

Later we found a way: [the bookie ends old connections](bugs/zombie-with-a-stopped-clock-outlasted-its-fence.md).
