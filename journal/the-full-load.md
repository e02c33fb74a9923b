# The full load

2027-01-10

## The questions

The mission is 40,000 programs on 300 executors and 60 anchors, at 8 million events a second. The largest run so far had a fourteenth of that rate, and 34 programs to a link where the fleet has 2.2.
One machine cannot keep both ends of [thin links](thin-links.md) busy, and has no network between its nodes. So:

1. **A tenth.** What does an event cost each role with 2.2 programs to a link, and what gives first when the load is raised? 30 executors of four cores have their full 133 programs and 60 links each.
   Their 60 anchors then have a tenth of their load, so a second run has six anchors at their full load.
2. **The full size.** Do the parts that the whole fleet shares carry it: the leader with 36,000 heartbeats a second, the metadata nodes, 24 journal nodes, and anchors with 300 links each?
   What does the loss of 20 executors at once cost at that load? A tenth cannot tell, since each of those grows with the fleet.

The smallest cluster for that follows from the tenth:

| | The tenth kept busy | So the whole needs | Machines |
|---|---|---|---|
| Executors | 71 cores, and a rack's loss adds a fourteenth | 760, and half as many again for the hosts' share | 150 of eight cores |
| Anchors and labs | 31 | 310, and a tunnel's thread for each anchor | 60 of eight |
| Journal | 8, with 35,000 writes a second | 83, and no tunnel's thread over 75% | 24 of six |
| Store | 1.3, and 50 GB | 500 GB, on disks of 24 | 16 of four, which allows heaps of 2 to 6 MB |
| Controllers; metadata | 3 | Unknown | 3 and 3 of eight |

That is 256 machines with 1,936 cores.

## The method

[`benchmarks/fleet`](../benchmarks/fleet) plays `workloads/full-load.json`, with mutual TLS, replicated stores and the default settings. The guest is the C relay with a heap. The busiest program of a lab streams seven times the mean, and the quietest 0.7 times.
Every event is checked, and every heap at the end. Each machine reads the kernel's counters ten times a second, each thread's every two seconds, and samples the stacks of all its cores with `perf`.

**The machines are poor ones for delay.** They are virtual machines whose hosts take 10 to 70% of their time, for minutes on end, and their processors differ by up to a factor of two.
All traffic goes through a tunnel, which uses the machine's own cores and has one thread that every packet passes. An idle round trip takes about 2 ms.

## A tenth

4,000 programs with heaps of 4 to 12 MB, on 222 cores, with a release build of `b39d7478` without LTO. Two executors shared each of 15 machines of eight cores, and a rack was one of those. Six machines of eight cores each had a lab and ten anchors.
There were four journal nodes, four store nodes, and three machines with a controller and a metadata node. **It is one run, and broke no promise.** The rack was cut off silently, with 266 programs.

### Where the time goes

Times count from the phase's cause: the first start, or the last word from the rack. The last four columns are of the machines that the phase depends on, until 90% had finished. *Computing* includes the kernel's work other than network and disk.

| Phase, and what is counted | Half, s | 90% | Last | Limit | Machines | Computing | Sending | Disk | Waiting: for the host; for work |
|---|---|---|---|---|---|---|---|---|---|
| Starts, by lab | 15.4 | 20.1 | 20.1 | 2 | Executors | 33% | 7% | 10% | 15%; 36% |
| First standbys, by program | 32 | 48 | 65 | 9 | Executors | 39% | 9% | 5% | 17%; 29% |
| First checkpoints, by lab | 159 | 214 | 214 | 40 | Store | 13% | 10% | 2% | 13%; 62% |
| Detection, by lost executor | 0.25 | 0.26 | 0.26 | 0.25 | | | | | A timeout |
| Seal | 0.48 | 0.51 | 0.51 | 0.26 | Controllers | 21% | 7% | 2% | **34%**; 35% |
| Commit | 0.55 | 0.60 | 0.60 | 0.27 | Controllers | 22% | 8% | 2% | **34%**; 34% |
| Restore, by heir | 0.76 | 0.93 | 0.97 | 0.30 | Executors | 50% | 10% | 1% | 13%; 27% |
| Standbys again, by program | 9 | 15 | 24 | 2 | Executors | 46% | 10% | 1% | 15%; 28% |
| Calm, for 143 s | | | | | Executors | 47% | 11% | 1% | 11%; 31% |
| | | | | | Anchors and labs | 34% | 31% | 0% | 17%; 18% |
| | | | | | Journal | 12% | 9% | 8% | 13%; 57% |

| An event, when calm at 771,000 a second | Measured | Limit |
|---|---|---|
| The typical one | 57 ms | 5 ms: two round trips and a sync |
| The slowest 1% | **498 ms** or more, where the aim is 50 | |
| CPU, without the lab's and the tunnels' | 91 µs: workers 32, executors 33, anchors 19, the rest 7 | 27 µs: the guest, one read and one write, four copies, and the syncs |
| The tunnels; the lab | 45 µs; 12 µs | |

**The limits** are estimates. Starts are 50 ms of CPU each on 120 cores. Standbys are 38 GB, and after the loss 4 GB, at the 300 MB/s that a tunnel may carry. First checkpoints are as much again into four store nodes, at 250 MB/s.
Detection is the heartbeat's timeout, the seal and the commit are a few round trips and syncs each, and a restore that began on suspicion needs only its attach.

**Why the last were last:**

| | Cause | How we know |
|---|---|---|
| Starts | Waiting for others, then a slower machine | Each lab starts eight at a time, and each took 150 ms. The last lab's host took 37% of its time. |
| First checkpoints | Waiting | A program with a standby stores one after two to three minutes, by design. The last lab, which asks about one program at a time, lost 39%. |
| Seal, commit | A slower machine | The leader's host took up to 58%. In the second run, both were done after 0.35 s. |
| Restore | A slower machine | The last three heirs lost 16 to 27%. Most of their time went to reading the end of the log. |
| The slowest events | A slower machine | A program waited 250 ms in 1.6% of its seconds if neither its anchor's nor its executor's machine lost a fifth of that second. If one did, it was 12 to 27%, and if both did, 42%. |
| The typical event | Queues for cores and for the tunnel | Workers waited 6 ms for a core, and entries 6 ms for the journal. The model was 7 to 20 ms late, and a link's round trip took 9 to 15 ms: an anchors' machine sent 40,000 packets a second, which kept its tunnel's thread 80% busy. |

### Past its load

The rack stayed away, so these are of 28 executors.

| Offered, times the load | Events a second | p50, ms | p99 | Executors' load | Moves |
|---|---|---|---|---|---|
| 1 | 775,000 | 62 | 307 | 0.54 | 138 in 17 s |
| 1.5 | 1,151,000 | 59 | 204 | 0.56 | 9 in 13 s |
| 2 | 1,450,000 | 94 | 571 | 0.71 | 380 in 26 s |
| 3 | 1,588,000 | 275 | 1,368 | 1.15 | 131 in 10 s |
| 4 | 1,606,000 | 380 | 2,363 | 1.30 | 19 in 10 s |

Past that, new turns waited for up to 16 s, and the rate stayed level. **What gave first was moving programs.** We had expected the journal or the links, and the journal's machines were never a third busy.
A move to an executor that was no standby began from the stored checkpoint, though the owner could have lent its chain, and so replayed up to three minutes of the owner's whole log. Such moves took up to 27 s.
At three times the load, guests' own code was 78% of the workers' time, against 28% when calm. That is 31 µs an event for 9, or about a third of all that the executors did. The journal nodes sent 14 times what was appended.
[An earlier run](losing-a-full-rack.md#what-is-left) had seen the cause, and judged that no user waits for it. At the limit, everybody does.

### With anchors at their full load

The second run had one anchor for each lab, so 22 programs to a link. It broke no promise either.

| | Thin links | Busy anchors |
|---|---|---|
| An anchor's CPU for an event; the lab's | 19 µs; 12 µs | 17 µs; 17 µs |
| Packets a second from its machine; its tunnel's thread | 40,000; 74% | 5,300; 31% |
| Calm: p50; p99 | 57; 498 ms | 49; 257 ms |
| The rack: committed; the median victim live; the worst stall | 0.60; 0.74; **1.15 s** | 0.35; 0.42; **2.44 s** |

The worst victims of that run went to heirs that lost up to 73% of their time. Two executors on such a machine were also evicted during the starts, with no fault of ours.
One anchor carried 250,000 events a second, though at its usual load its eight threads already waited for a core longer than they ran.
