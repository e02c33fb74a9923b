# The full load

2027-01-10. [A later run](the-full-load-with-default-settings.md) held with the default settings.

**The fleet carried 40,000 programs at 7.4 million events a second, but not with the default settings.** With those it [evicted healthy executors until it stood still](bugs/a-full-fleet-evicts-itself.md).
With 5 s before an eviction, the typical event took 80 ms and the slowest 1% over 700, and a rack's programs were live 0.7 s after that timeout, or 2.4 s at worst. The aims of 50 ms and 1 s are missed.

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

## The full size

40,000 programs on 300 executors and 60 anchors, on the 256 machines above, three times from empty disks. The build was `5e3157e1` with the day's changes to the tick, to huge pages and to lenders, in the state that they had before they were merged.

| Try | Settings | What happened |
|---|---|---|
| 1 | The defaults | All nodes started at once, and [four anchors never finished their handshakes](bugs/an-anchor-never-finishes-a-fleets-handshakes.md). To free them we cut three off from 200 executors, which were then emptied. At a quarter of the rate, 156 executors were evicted in 10 s. Users waited for 16 s or more, and under 30. |
| 2 | The defaults. Executors started over 15 s | With nine labs running and the rest still starting, and no fault, [over 1,000 evictions in 100 s](bugs/a-full-fleet-evicts-itself.md). **All nine labs saw a stall of over 30 s, which breaks a promise.** |
| 3 | The same with `--evict-after-ms 5000 --no-rebalance` | No wrong eviction. It reached the full load, and a rack of 20 executors with 2,666 programs was cut off. The tables are of this one. |

**What was smaller than the mission:** the guest was the relay, and its heaps 2 to 6 MB for 50 to 200. The load was full for only about 30 s before the cut and 28 s after it, so not every program need have stored a checkpoint.
Users and models were on their anchor's machine, without TLS. **Only 5 labs of 60 had verified their heaps when the time was up,** through [a bug of the lab](bugs/a-lab-asks-on-after-its-clock-has-stopped.md). Those passed. The other 55 checked every event as it came and logged no breach, and their figures are from their logs of each second.
Four executors' machines left no record. Nothing below is extrapolated.

### Where the time goes

| Phase, and what is counted | Half, s | 90% | Last | Limit | Machines | Computing | Sending | Disk | Waiting: for the host; for work |
|---|---|---|---|---|---|---|---|---|---|
| Starts, by lab, to about 3 s | 75 | 106 | 113 | 1.2 | Controllers | 33% | 13% | 0% | 18%; 36% |
| | | | | | Executors | 22% | 8% | 1% | 19%; 49% |
| First checkpoints | Not measured | | | | Store, during the starts | 15% | 15% | 7% | 17%; 46% |
| Detection, by lost executor | 5.12 | 5.53 | 5.60 | 5.00 | | | | | A timeout |
| Seal | 5.36 | 5.76 | 5.82 | 5.01 | Journal | 20% | 16% | 14% | 13%; 37% |
| Commit | 5.44 | 5.80 | 5.87 | 5.02 | Controllers | 22% | 13% | 0% | 16%; 49% |
| Restore, by heir, of 201 | 5.85 | 6.24 | 7.36 | 5.05 | Executors | 48% | 10% | 1% | 13%; 28% |
| Restore, by program | 5.67 | 6.11 | 7.36 | 5.05 | | | | | |
| Standbys again, by program, of 7,592 | 16 | 25 | Over 28 | 6 | Executors | 44% | 11% | 1% | 13%; 31% |
| Calm, for 20 s | | | | | Executors | 44% | 10% | 1% | 15%; 29% |
| | | | | | Anchors and labs | 37% | 30% | 0% | 13%; 20% |
| | | | | | Journal | 21% | 17% | 13% | 16%; 34% |
| | | | | | Controllers | 29% | 13% | 0% | 21%; 36% |

The limits are counted as for the tenth, with 35 ms for a start. The machines' shares in the rows from the seal to the restore are all of the same 1.2 s.

| An event, when calm at 7.44 million a second | Measured | Limit |
|---|---|---|
| The typical one, in a lab's median second | 80 ms | 7 ms, with round trips of 3 |
| The slowest 1%, likewise | **721 ms** or more. The worst took 8.8 s | |
| From the anchor's reading it until its output may leave, mean | 80 ms | |
| Parts of that, on the median machine: a link's round trip; the wait for a core; for the journal | 23; 5; 13 ms | |
| CPU, without the labs' and the tunnels' | About 85 µs: workers 32, executors 30, anchors 16, journal 4, the rest 1 | 27 µs |
| The tunnels; the labs | 45 µs; 16 µs | |

So an event costs what it did in the tenth. The journal and the metadata nodes had room, and the store was nearly idle.

**Why the last were last:**

| | Cause | How we know |
|---|---|---|
| Starts | Waiting for others | There were 350 a second, for 320 in the tenth, though ten times as many were asked for at once. Executors were half idle. See [below](#what-bounds-the-starts). |
| Detection | Not traced | The last came 0.6 s after the timeout. The leader does not count time in which it is late itself. |
| Restore | Probably slower machines | The last four programs were on two heirs, and spent 0.8 to 1.8 s reading the log, where the median was 0.17. One heir's host took 25%, and the other left no record. |
| The slowest events | Slower machines | 16 machines of 252 lost over 40% of their time. The two labs with the lowest rates were on such. The most loaded executor read 1.39 where the median read 0.49, and with `--no-rebalance` nothing moved. |
| After the loss | More work on a slower machine, we think | The longest delay of any user grew from 9 s to **25 s** by the end, and was still growing. The highest load was 1.58. |

### What bounds the starts

This is narrowed down to the way into the leader, and not proven. The likeness to the tenth is chance: there, 48 at a time at 150 ms each made the labs the limit. Here up to 480 were under way, so each took over a second.
`status` mostly counted under 100 as starting, so the rest waited before they had a record, or for their answer. The pace of starts would have allowed 30,000 a second.

Each start is a command with a TLS handshake of its own. **Half of the leader's samples were P-384 arithmetic,** which is 1.4 of its 2.8 cores, or 4 ms a start. A follower used 1.7 cores meanwhile.
The leader's loop is a task on the same threads, and those waited 0.9 s for a core for each second that they ran. No function of the controller's own had over 2% in the second try, whose profile is otherwise alike.
To tell handshakes from the loop, have each lab keep one connection for all its starts, and record the time between the leader's ticks.

## What stands in the way

1. **A busy leader stops reading executors' connections, and evicts them for the silence.** That has since been mended. See [the bug](bugs/a-full-fleet-evicts-itself.md).
2. **Dials that give up on a server which is busy with handshakes.** That is mended for [the metadata nodes](bugs/redials-keep-the-metadata-nodes-busy.md) and for [anchors](bugs/an-anchor-never-finishes-a-fleets-handshakes.md).
3. **The tail is the hosts'.** No machine that loses half its time can meet 50 ms, and a user cannot be moved off a slow anchor. The aim needs better machines to be tested at all.
4. **CPU is three times its limit,** and three quarters of it is in workers and executors. In the tenth, the allocator had an eighth of an executor's own time.
