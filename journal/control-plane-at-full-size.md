# The control plane at full size

[Warm followers](warm-followers.md) and [long sleepers](long-sleepers.md) were measured in small clusters, on ten cores of a busy machine. Their aims are for 100,000 programs and more, on 32 cores.
This has every run at that size, in order, and what was changed between them. [The last runs](#after-the-changes) meet the aims for losses, at the sizes that they had. With 60 executors, those for starts and wakes are missed.

## The first runs

Commit e65b9957, a release build, on a virtual machine with 32 AMD EPYC cores and 128 GiB that ran nothing else. All nodes and the rig share it, and nodes keep their files in memory.
**Each column is one run.** The old version was not run beside it, since it lacks the rig.

    cd benchmarks
    sudo python3 -m sleepers .. --large 0                 # A
    sudo python3 -m sleepers .. --large 0 --rest store    # B
    sudo python3 -m sleepers .. --large 0 --executors 300 --anchors 100 --processes 3000 --wakes 3000    # C

Each has 100,000 programs. During the losses, 2,700 of them have a user who asks once a second. A loss stops the leader, a fifteenth of the executors, and an anchor without users.
Its victims are the lost executors' programs that were awake, and in A and C up to 100 of their sleepers. Each is asked at the moment of the loss.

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

### What failed, and what was not known

- **C stalled for nine seconds,** and the cause has not been found. The run was cut off after 305 s, so it has one loss of three, and no count of leaders.
  The machine was never more than half idle in any 20 s of that run, so sharing one machine may be part of it.
- **A's losses take twice as long as B's.** In A the heirs also take over about 6,500 sleepers. No timeline was read to confirm that this is the cause.
- **Starts spend most of their CPU in the kernel.** While A and B filled, it had 44–49% of the machine, and 17–25% was idle. No profile was taken.
  The rig is one Python thread, and pauses while 6,000 programs are awake (3,000 in C), so the rates are lower bounds.
- **Memory is the growth from half full to full,** so it includes what the allocator keeps. B's is 2.9 MB for each executor, and 0.3 MB for each anchor. That does not tell a leak from slack.

## A million, large heaps, and a zone

Commit 997a2720, on the same kind of machine, one run each. Its host was busy: the virtual CPUs waited 400 s in D, and 679 s in E.

| | Flags | |
|---|---|---|
| D | `--programs 1000000 --rest store --store files` | **Not measured.** At 950 starts a second it would not have filled in time, and was stopped. One program was given up by its executor. |
| E | The same, with `--executors 15 --anchors 4`, so a rack is one executor | The worst stalls were 0.64, 0.68 and **9.47 s**. **1,889** starts and **1,803** wakes a second. A sleeper took 523 bytes of the leader, **288** of executors, none of anchors and 1,041 of a metadata node. At worst `status` took 13 ms, and a page of `ps` 22 ms. All of `ps` took 18 s. [Scans of the store kept failing](bugs/a-large-store-was-never-scanned.md). |
| F | `--rest store --large 10 --losses zone zone zone+metadata-leader` | A wake with 100 MB: p50 74 ms, p99 100 ms (n=50). A zone's p99 was **2.08** and 1.00 s, with **168 s** between the two reports. It was cut off before the third. |
| G | `--losses zone zone` | The same wake from an executor: p50 9 ms, p99 15 ms (n=100). A zone's p99 was **2.50 s**. It had not settled 105 s later. |
| H | `--executors 300 --anchors 100 --programs 10000 --rest store` | 699 starts a second. It was cut off before its first loss. |

## Finding the causes

The rig now prints each role's CPU time, and each loss's timeline. These runs had the changes to store nodes, followers and vitals below, but not those to starts or to the head start. They had 60 executors and 40 anchors, but for K.
The host was busier still, and took up to a fifth of the machine. The first of each pair of times is the median.

| | Programs | CPUs waited | |
|---|---|---|---|
| I | 40,000 | 515 s in 86 | It did not fill in 80 s. It gave the profile below. |
| J | 100,000 | 1,091 s in 196 | Cut off at 190 s, and its output was lost. |
| K | 6,000, with 300 executors and 100 anchors | 424 s in 84 | A stall of 3.69 and **4.56 s**: elected at 0.50 s, evicted at 0.81, sealed at 1.66 and 2.05. 634 starts a second. 21,984 threads. |
| L | 30,000 in the store | 364 s in 124 | 915 starts a second at 26 ms of CPU each, and 913 wakes at 30 ms. A zone's p99 was 1.83 and 1.20 s, and it was green 18 s after the restart. |
| M | 40,000, with four Tokio threads for each node in place of 32 | 60 s in 72 | 1,712 starts at 14.3 ms, and 1,807 wakes at 12.4 ms. |
| N | 30,000 in a store of files | 40 s in 39 | 1,469 starts at 17.5 ms. 11,987 threads, and no program was given up. |

### Starts and wakes

A start costs 10 ms of CPU on ten cores, and 14 to 26 on 32. The leader has about 1 ms of that, so cells would not help. Executors and their workers have three quarters.

In I, 11% of all samples were at the release of a write lock in the kernel, and 6% waited for other cores to answer an interrupt. The system calls that stood out were `clone`, `exit` and `wait4`,
which all take the one lock on the list of tasks. Sixty executors on one kernel share it, as real ones would not. But they also took it far more often than they had to:

| | Share of I's samples | Now |
|---|---|---|
| A thread was started to write out each new file, however small | 2.3% in `clone3` | Files under 32 KiB are left to the kernel. |
| Each use of a module asked `wait4` whether its zygote lived | 2.2% | It polls the pidfd. |
| Measuring memory listed the children of each worker's threads, every second | 2.5%, with its other reads | Workers cannot fork, so they are not asked. |
| Each of a capture's jobs had a thread of its own | 3.3% in `exit` and `munmap` | The thread waits 100 ms for the next. |

Nodes' main runtimes also have at most eight threads now, on the weak evidence of M against N.

Two more were seen, and left. The seccomp filter takes a sixth of a small worker's time on ten cores, most of it while the kernel holds a lock, presumably to try the filter on every system call.
A filter that searches by halves would need BPF written by hand. And the fork with its page faults takes half, which is the price of [a process for each program](a-process-for-each-program.md).

### The program that was given up

D's log was cut, and had one `giving the program up` and one `unavailable (os error N)`. That reads like `EAGAIN` from a thread that could not be started, since the machine has 32,768 process ids for all nodes together.
**It was not seen again, so that is an inference.** The leader gives such a program to another executor.

### Nine seconds at a million

E's losses were 17 s apart, and each restarted a controller. Decoding a million records takes 19 s without the reads, so by the third loss the oldest follower had had half a minute.
`status` was green all the same, and an operator who restarted controllers in turn would have met the same stall. It now names a follower that is still reading, and the rig waits for green.

### Sleepers on executors

On ten cores, with 1,500 sleepers on each executor, the seal ended 130 and 200 ms after the eviction. With 400 on each it took 25 ms.
The tick that evicted an executor also began to replace every standby that it had been, 2,000 at a time, since the head start for users' programs began only with the seal. And it ended after 400 ms, when they were still being restored.

It now begins with the eviction, lasts until 800 ms after the seal, and holds back a new leader's restatements too. It applies only if over 256 sleepers are lost. Their timers, and lost standbys, wait that much longer.
With 2,000 sleepers on each executor, a debug build then sealed in 80 and 110 ms, and the worst stalls were 1.01 and 0.89 s against 1.29 and 1.13. That run lost one executor and the earlier two, so it is no clean comparison.

### A zone

In L, the last problem to clear was the store node that had come back. It checks each of its copies, in about five round trips, and did four at a time. It now does up to 32 small ones at a time.
L took 18 s for 30,000 programs, and F about 150 s for 100,000.

### 300 executors on one machine

The guess was that threads ran out. K had 21,984 of 32,768. What ran out was CPU: **24.5 of the 32 cores were in use before the loss,** and the host took five more. That is only 0.05 cores for each executor,
but they have 30,000 links with a ping each second, and send 36,000 heartbeats a second. The leader was elected and had its verdicts almost on time, and all that followed waited for a core.

Vitals named every steady anchor, and now name the others. That was not timed. Anchors also ask every executor for a program when the leader is 100 ms late, which is 28,000 messages each time. That was not measured or changed.

## Wakes of the lab's harness

`benchmarks/wakes.py . SOURCE --programs 6 --duration 45 --think 8`, with heaps of 100 MB. It was a release build of 344cd7b9 on ten cores of a very busy machine, once each. The figure is how late a turn's first token was.

| From | Wakes | Median | Worst | Aim |
|---|---|---|---|---|
| The executor's files, in memory | 26 | 38 ms | **54 ms** | 50 ms |
| Store nodes | 25 | 80 ms | 114 ms | 500 ms |
| An S3 server on the same machine | 25 | 120 ms | 225 ms | 500 ms |

## After the changes

On those ten cores, a debug build with 15 executors started 949 programs a second, and woke 1,627 at 5.8 ms of CPU each.

These are of commit f229217f on 32 cores, a release build without link-time optimisation, once each. **The host was quiet this time,** with at most 5 s of waiting.
The old version was not run beside them, so they do not show what any one change gains, and part of the gain over K and L is the host's.

| | O | P | Q | R | Aim |
|---|---|---|---|---|---|
| Programs | 100,000 | 6,000 | 30,000 | 20,000 | |
| Executors; anchors | 60; 40 | 300; 100 | 60; 40 | 15; 4 | |
| Sleepers are | on executors | on executors | on store nodes | in files | |
| The leader and a rack: worst stall | 0.98 s, and cut off after that | 1.66, 1.55 s | 0.73 s | 0.62, 0.69, 0.66 s | 1.5 s; 2 s for P |
| The leader and a zone: p99 | | | 1.90, 1.12 s | | 2 s |
| Starts a second | **1,405** | **917** | **1,461** | 2,738 | 2,000 |
| CPU for each | 17.2 ms | 23.7 ms | 16.9 ms | 8.1 ms | |
| Wakes a second | **1,858** | | **1,129** | 2,244 | 2,000 |
| CPU for each | 14.1 ms | | 24.3 ms | 11.8 ms | |
| Cores in use with 2,700 users, before a loss | 15.6 | 19.1 | 11.4 | 8.6 | |
| `status`: worst of 20 | 23 ms | 73 ms | 15 ms | 11 ms | 100 ms |

No answer was wrong. Q was green 13 s after the zone came back. Memory was read too soon after the starts to mean anything.

- **The changes to starts gained next to nothing with 60 executors:** 1,405 against A's 1,343. The machine spends 24 to 27 cores on those rates, half of it in executors.
  An executor's share of a start is 8.5 ms among 60, and 3.2 ms among 15 with a store of files. Why was not profiled again.
- **No run at a million was repeated.** So neither the third loss nor the scan has been seen to work at that size.
- P had 6,000 programs where C had 100,000, and Q had 30,000 where F had 100,000. The loss of a zone with sleepers on executors, which missed its aim in G, was not repeated.

## A million, and 300 executors, at their full sizes

Commit 9ad2e0dd, a release build on 32 cores, once each. Hundreds of nodes on one machine start programs too slowly, so `--grow` fills the store with 15 executors, and then starts the rest.
The virtual CPUs waited 261 s during S's 767, and under 30 s in the others.

    sudo python3 -m sleepers .. --programs 1000000 --rest store --store files --grow --large 6 --calm 7                  # S
    sudo python3 -m sleepers .. --executors 300 --anchors 100 --rest store --store files --grow --large 0 --wakes 0 --calm 6    # T
    sudo python3 -m sleepers .. --programs 40000 --large 0 --calm 1 --wakes 10000 --losses                               # U
    sudo python3 -m sleepers .. --large 6 --wakes 0 --calm 6 --losses zone zone                                          # V

| | S | T | U | V | Aim |
|---|---|---|---|---|---|
| Programs | 1,000,000 | 100,000 | 40,000 | 100,000 | |
| Executors; anchors | 60; 40 | 300; 100 | 60; 40 | 60; 40 | |
| The leader and a rack: worst stall | 0.76, 0.68, 0.74 s | 1.39, 1.20, 1.25 s | | | 2 s |
| The leader and a zone: p99 | | | | [**2.77, 3.09 s**](a-zone-full-of-sleepers.md) | 2 s |
| Starts a second | **1,987**, on 15 | **1,979**, on 15 | **1,666** | **1,221** | 2,000 |
| Wakes a second | **861** | | **1,737** | | 2,000 |
| A wake with 100 MB: the worst of 30 | 73 ms | | | 15 ms | 500; 50 ms |
| Bytes for a sleeper: leader; metadata node | 563; 1,122 | | | | 1 KB; 2 KB |
| Executors; anchors | **142**; 0 | | | | 0 |
| Worst of 20: `status`; a page of `ps` | 16; 32 ms | 104; 38 ms | 29; 11 ms | 35; 14 ms | 100 ms for S |
| That page with a URL for each anchor | **108 ms** | 164 ms | 70 ms | 64 ms | |

No answer was wrong, and no leader changed by itself. In S, `status` named the restarted controller for 43 s each time, and the rig waited for that. So E's 17 s were indeed too few.
S's 142 bytes are 4.7 MB for each executor, and T's growth was 23 MB for each with a tenth of the programs. That looks like the allocator's slack, and not like a leak.
S's wakes met 45 executors that had never run a program, and had no connection to each other.

The dashboard's browser test (`table.mjs`) also passed with 100,000 programs that had exited. No answer to the page had 50 kB.

### Where a wake's CPU goes

No function stands out. In U a quarter of all busy samples were where the kernel wakes a thread or switches to one. The more executors share the work, the fewer messages share a wake-up.
On eight cores with six executors, wakes from the store divided as follows.

| | Share of all samples |
|---|---|
| Tokio's threads in all nodes | 35%, of which `futex` 3.6, sending 2.2, and the allocator 3.7 |
| Workers | 24%, of which page faults 6.6, `fork` 3.3 and seccomp 1.7 |
| Executors' I/O threads | 8% |

One waste was plain. A long sleeper's new owner dialled both standbys to ask for pages, though they had been appointed in the same commit. With their answers that was about 5% of executors' samples, and the store was not asked meanwhile. The leader now leaves them out.

These took turns on 32 quiet cores, once each, with `--programs 16000 --rest store --store files --wakes 12000`, 60 executors and 40 anchors:

| | Starts a second | CPU for each | Wakes a second | CPU for each | The executors' part |
|---|---|---|---|---|---|
| 9e0a2065 | 1,538 | 15.3 ms | 786 | 30.2 ms | 17.5 ms |
| Without those calls | 1,552 | 15.5 ms | 805 | 28.8 ms | 16.1 ms |
| The same, with `--cores 2` | 1,981 | 11.3 ms | 929 | 24.3 ms | 12.9 ms |

**Both aims stay missed.** The change's gain is too small for one run to show. The last row changes only the rig: each executor is kept to two cores, and so has fewer threads.
So a quarter of a start's cost comes of sixty executors each taking the whole machine for its own.

A wake from the store costs twice what one from an executor does, and the guess that S's cold executors explained its rate was wrong. Here it also pays for seeding two standbys, and for being stored, read back and put away again three seconds later.
The leader's part is under 2 ms, so more machines should help, but that was not measured. Not tried: no standbys until a woken program has stayed awake for a while, and handling small files without a blocking thread, whose hand-offs are a tenth of executors' samples.
