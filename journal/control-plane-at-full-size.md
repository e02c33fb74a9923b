# The control plane at full size

[Warm followers](warm-followers.md) and [long sleepers](long-sleepers.md) were measured in small clusters, on ten cores of a busy machine. Their aims are for 100,000 programs and more, on 32 cores.
At that size, the aim for losing the leader with a rack is met only with sleepers in the store. The aims for starts and wakes are missed.

## How it was measured

Commit e65b9957, a release build, on a virtual machine with 32 AMD EPYC cores and 128 GiB that ran nothing else. All nodes and the rig share it, and nodes keep their files in memory.
**Each column is one run.** The old version was not run beside it, since it lacks the rig.

    cd benchmarks
    sudo python3 -m sleepers .. --large 0                 # A
    sudo python3 -m sleepers .. --large 0 --rest store    # B
    sudo python3 -m sleepers .. --large 0 --executors 300 --anchors 100 --processes 3000 --wakes 3000    # C

Each has 100,000 programs. During the losses, 2,700 of them have a user who asks once a second. A loss stops the leader, a fifteenth of the executors, and an anchor without users.
Its victims are the lost executors' programs that were awake, and in A and C up to 100 of their sleepers. Each is asked at the moment of the loss.

## Figures

| | A | B | C | Aim |
|---|---|---|---|---|
| Executors; anchors | 60; 40 | 60; 40 | 300; 100 | |
| Sleepers are | on executors | in the store | on executors | |
| The victims' worst stall, in each loss | **1.72, 1.51, 1.81 s** | 0.91, 0.81, 0.77 s | **9.00 s** | 1.5 s; 2 s for C |
| Their median | 1.29, 1.36, 1.52 s | 0.82, 0.74, 0.71 s | 7.52 s | |
| Starts a second | **1,343** | **1,286** | **528** | 2,000 |
| Wakes a second, 256 at a time | **1,750** | **872** | **853** | 2,000 |
| Those wakes' median; p99 | 135; 238 ms | 202; 977 ms | 196; 802 ms | |
| Bytes for a sleeper: the leader | 6,435 | 594 | 6,453 | 1 KB for B |
| Executors | 34,129 | **3,509** | 38,646 | 0 for B |
| Anchors | 40 | **233** | 1,179 | 0 for B |
| A metadata node, with the store's znodes | 1,930 | 2,027 | 1,976 | 2 KB without them |
| `status`: median; worst of 20 | 21; 32 ms | 14; 18 ms | 70; **147 ms** | 100 ms at 1,000,000 |
| A page of `ps` (1,000 programs) | 6; 9 ms | 10; 23 ms | 9; 29 ms | The same |
| A page with its URLs | 49; 68 ms | 45; 65 ms | 113; 146 ms | |
| All of `ps` | 0.95 s | 1.41 s | 1.81 s | |

Misses are in bold. No answer was wrong. A and B had no change of leader that the rig did not cause.

## What failed, and what is not known

- **C stalled for nine seconds,** and the cause has not been found. The run was cut off after 305 s, so it has one loss of three, and no count of leaders.
  The machine was never more than half idle in any 20 s of that run, so sharing one machine may be part of it.
- **A's losses take twice as long as B's.** In A the heirs also take over about 6,500 sleepers. No timeline was read to confirm that this is the cause.
- **Starts spend most of their CPU in the kernel.** While A and B filled, it had 44–49% of the machine, and 17–25% was idle. No profile was taken.
  The rig is one Python thread, and pauses while 6,000 programs are awake (3,000 in C), so the rates are lower bounds.
- **Memory is the growth from half full to full,** so it includes what the allocator keeps. B's is 2.9 MB for each executor, and 0.3 MB for each anchor. That does not tell a leak from slack.
- These runs did not cover 1,000,000 programs, wakes with 100 MB, or the loss of a zone.
