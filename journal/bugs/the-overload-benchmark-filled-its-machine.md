# The overload benchmark filled its machine

2027-01-10

**How it showed.** Four separate clusters on one VM of 128 GiB [stalled for 38 s at the same moment](../overload-benchmark.md#the-whole-table), and a fifth rig's generator died.

**The cause,** as far as it was shown, is that the rigs needed more memory than the VM had. They share no disk, journal or timer, and keep their files in memory. Nearly every program is awake under overload.

| Rigs on that VM | Least memory left | Stall |
|---|---|---|
| Two of 2,400 Go programs, two of 800 Python ones and a fifth, for five minutes | Not recorded | 38 s |
| Three of 1,600 and two of 500, for two and a half minutes, twice | 15 GB and 1 GB | None |
| Two of 1,600 and two of 500, for five minutes | 23 GB | None, and no 503 took over 5.5 s |

The last row used about 110 GB, and the first had half as many programs again before its fifth rig. We did not fill the VM on purpose, so the stall itself was not reproduced.

**The fix** is in the rig. Each phase records its files and the memory that is left, and a run fails if that fell below a twentieth. Executors were not changed.
