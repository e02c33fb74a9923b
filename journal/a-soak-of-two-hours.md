# A soak of two hours

`benchmarks/soak.py --minutes 120 --seed 4081` ran a release build of `9ad2e0dd` on four cores of its own, with its disks in memory. It had 297 faults, 110 labs with
new modules and programs, and 63 executors that came and went. **It failed in its 119th minute.**

## The failure

A visiting lab's tool server was given port 36207 by the kernel, and an anchor refused to dial it as "the cluster's own". The turn failed with an error, and nothing was sent.
The executors that come and go take their ports from the same range, and an executor's ports are reserved on every host. So the likely cause is that a forgotten executor's ports stay reserved. Their log does not have that port, so this is not confirmed, and it is not fixed.

## What levelled off

These are the medians of each quarter, in MB. A node that ends in 0 was never restarted.

| | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| `executor-0`, memory | 162 | 182 | 185 | 181 |
| `executor-0`, disk | 938 | 777 | 996 | 970 |
| `controller-0`, memory | 25 | 28 | 26 | 25 |
| `anchor-0`, memory | 6 | 7 | 6 | 6 |
| `journal-0`, disk | 133 | 137 | 138 | 138 |
| `store-0`, disk | 918 | 1,058 | 1,011 | 986 |
| **`journal-0`, memory** | 266 | 298 | 343 | 350 |
| **`store-0`, memory** | 176 | 184 | 199 | 201 |
| **`metadata-0`, memory** | 130 | 143 | 148 | 155 |
| `metadata-0`, disk, which is purged hourly | 8 | 32 | 26 | 53 |
| **`controller-1`, memory** | 6 | 11 | 15 | 28 |
| **`executor-3`, disk** | 982 | 1,191 | 1,235 | 1,271 |

So [the earlier growth](bugs/the-first-list.md#still-open) of executors' memory and of store nodes' disks is gone. The bold rows still grew by the script's rule. The last two ended near their peers' sizes.
The three JVMs are under their heap limits, but this does not show that they stop. **Znodes were not measured:** the script got no count, probably because it asks without TLS, and it did not say so.
