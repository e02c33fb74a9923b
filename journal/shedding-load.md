# Moving programs off an executor that is short of memory or CPU

2027-01-01

## The problem

Programs that each fit could outgrow an executor together, and the kernel then picked the victims. And an independent review found
that stalls with no fault follow CPU steal: 0.3% of five-second windows had one at under 5% steal, and 66% at over 15%. The controller
moved programs only to even out their number.

## The rules

| An executor | Memory | CPU |
|---|---|---|
| is sent shed programs | if it stays under 75% with them | after 5 s of lag under 10 ms and steal under 5% |
| refuses starts | from 80% | at a lag of 40 ms |
| moves programs away | from 85%, the largest first | after 5 s of that lag or of 10% steal with a lag of 10 ms, a tenth at a time |
| stops its largest at once | from 95% | |

Lag is how late the executor's own tasks run and its workers begin to answer, so it covers run queues, throttled cgroups and busy neighbours alike.

- **The gap between shedding and receiving is the hysteresis.** A cluster that is evenly overloaded has no receiver, and only refuses starts.
- **One round at a time.** The next waits until the last one's moves are over and have been measured.
- **For ten minutes** an executor that has shed is left out of evening out, which would undo the work, and a program that was shed for CPU is not shed again.
- **With no room anywhere,** the largest programs of an executor at 95% wait without one, and `status` says so. Their users wait too, perhaps for over 30 s.
  The alternative is the kernel's choice, which in a container can be the whole executor.

The thresholds are judgements, apart from those for steal. We built no alternative.

## What was measured

Memory is tested on real processes, under `--memory-mib`. The rules for CPU are tested in the state machine only: this machine has no steal to offer.

`benchmarks/surge.py 30-31 22-29 20 300 SECONDS` puts twice what they can carry on two executors that share two cores, so there is nowhere to move
anything. Other work used the same cores, at load averages of 100 to 160. Starts were refused within seconds. In two runs, of 45 and 60 s, the worst wait was 22 s.
In a third an executor was evicted as the surge ended, and users waited for over 30 s. Its logs were not kept, so [that is open](bugs/the-first-list.md#still-open).

## What it cannot do

Memory is measured once a second, so programs that together take the last 15% faster than that still meet the kernel.
