# Measuring without disturbing

2027-01-01

An independent review found stalls and costs that our own lab had not shown. 93% of its long waits were for acknowledgements,
which our percentiles left out. Its worst stall came 39 s after a fault, when we had stopped blaming the fault. And our CPU
figure mixed the first checkpoints with the steady state, so it depended on the length of the run.

## When a run has settled

The lab must drive old builds too, so it may use only what `driftwood` prints. A fixed second would go wrong with the next change of policy, and the
executors' count of stored bytes says nothing of which programs are done. So the lab asks `inspect` about each program in turn, until its layers are at least a fifth of its
heap. A smaller checkpoint was made while the heap was being built: in one run, heaps of 20 to 40 MB took about half their size. It then counts the busiest program's checkpoints, and
says so if there are fewer than three.

A p99 over all the time before that would dilute a burst, so the lab reports the worst ten seconds of it.

## Memory

PSS needs a walk of the page tables under `mmap_lock`, which is the very lock that stalled v0.2.0. It is read once, after the clock
has stopped, so **there is no PSS at the peak.** During the run the lab reads the counters in `/proc/PID/status`, which take no lock. They give RSS, which
counts the machine code again for each worker, and anonymous memory, which does not. For 266 harnesses of 1 MB those were 11.7 and 2.5 GB. A memfd that is
held but not mapped is in neither, so descriptor tables are searched for those.

## The lab's own cost

Under 266 streaming harnesses, two thirds of the lab's time was in the kernel. A quarter was the model's writes, one for each event, which cannot be saved without changing
the load. About a tenth was page faults, and we had not expected those. Each question to the cluster was spawned with a hook that only `up` needs, and that made it a `fork`, after which every page of the lab
faulted again. The model's timer, a timerfd for each answer, was the other thing that could go.

Single runs of 15 s at 52,000 events a second, **on a machine that was heavily loaded by other work:**

| | The lab, µs an event | The cluster, with embedded stores | The model's lateness: p50, p99, ms |
|---|---|---|---|
| Before | 43 | 156 | 0.65, 13 |
| Without forks | 39 | 164 | 0.36, 6.3 |
| And with Tokio's timer | 31 | 158 | 1.3, 5.5 |

Tokio's timer ticks once a millisecond, which adds delay and bunches events. So it is an option, `--coarse-timer`, for runs on separate machines, where only long stalls matter.

## Faults from outside

A lab on one of many machines does not know of a power cut. It lists each harness's longest wait in each second, if that is 100 ms or more, and the report matches those with the faults
and with who owned what at the time. The price is that it cannot tell stalls under 100 ms apart.
