# Counting a program's memory

2027-01-01

**The problem.** Only linear memory was limited, and nothing compared it with what a machine has. An independent review showed three
consequences. A program with `memory = "64KiB"` took gigabytes, in 32 tables of a million elements. One that rewrote its heap without
pause took gigabytes beyond its limit, in copies. And one that stayed within its limit, on machines with less to spare, had executors
killed 45 times in 45 s.

There are three kinds of memory, and each needs its own rule.

| Kind | Rule | Why not another |
|---|---|---|
| What the guest asks for: linear memory and tables | Counted against `memory` as it grows. Beyond that is a trap, at the same instruction on any machine. | Resident size differs between machines, so a replay would fail somewhere else. |
| Connections' buffers, requests and `/tmp` | Each has [a fixed limit](../docs/reference/limits.md), which the guest meets as an ordinary error. | `memory` is promised to linear memory, and a user's upload should not make a program fail. |
| What we make of it: captures, layers and drafts | Bounded by our code, and measured for placement. | The program cannot control it, so it must not fail for it. |

The first 65,536 table elements are free, so that an ordinary module keeps its whole limit. Each further one counts for 64 bytes.

**A capture kept every copy of a page.** It makes up to thirteen passes while the guest runs, and each appended what had changed.
Now a page has one slot, which later passes overwrite.
The worker of a guest that keeps writing to each page of its 64 MiB peaked at 648 MiB before (one run), and a test now holds it to 192.
With that bound, a worker's `RLIMIT_DATA` went from 8 times its limit plus 4 GiB to 3 times plus 2 GiB. It [no longer depends on the limit](bugs/lower-memory-kept-a-program-from-being-restored.md).

**A program that is too large for the machine.** These were weighed, and only the last was built:

| Option | Against |
|---|---|
| Fail a program after its workers or executors have died so often | It blames a program for an operator's `kill`, or for a neighbour. |
| Refuse to start a program whose limit does not fit | Limits are generous. The default of 1 GiB would allow 16 programs on a machine that runs hundreds. |
| A cgroup for each worker | It needs privileges that containers seldom have, and its verdict is again a kill. |
| Watch resident size, and stop the largest | One `memory.fill` touches gigabytes between two looks. |
| **Check each growth against the executor's room** | A guest that reserves much and touches little is counted in full. |

An executor's capacity is the least of its machine's memory, its cgroups' limits and `--memory-mib`. One guest gets a quarter of it,
because a heap that has been wholly rewritten exists [three or four times](bugs/saving-a-heap-takes-too-much-memory.md) during a checkpoint. Growth beyond that stops the incarnation before the
guest sees anything. The controller moves the program to a larger executor, or fails it with the two figures if there is none. A program
that only cannot be *restored* waits instead: it came from a larger executor, and losing that must not make it fail.

At first "none" meant none alive, so a program that grew while the one large executor was down did fail. The controller now saves the most
room that any executor has ever had. Keeping each executor's room until it is forgotten would be more exact, but that list grows with every
name. The price of one figure is that after the large machines have gone for good, such a program waits and shows in `status`, and does not fail.

**Placement** uses what the kernel says an executor and its workers take, once a second. Up to half of the capacity only the number of
programs matters, as before. Beyond that, the fuller executor comes last, and a nearly full one [sheds programs](shedding-load.md).

**What remains.** Programs can still outgrow a machine together faster than they can be moved. The kernel then kills a
worker and not the executor, and the program fails over. One that loses its worker three times without a checkpoint is named in
`driftwood status`. Several large programs may also be saved at the same moment.
