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

## The second soak

`benchmarks/soak.py --minutes 120 --seed 1091400` ran a release build of `279231de` in the same way, beside builds and tests on the machine's other cores. It had 296 faults, 108 labs and 62 executors
that came and went. **It ran to its end, and broke no promise. The script still failed, since six figures grew.**

| MB, or a count | 1 | 2 | 3 | 4 | What was found |
|---|---|---|---|---|---|
| Znodes | 7,934 | 13,082 | 15,731 | 18,035 | At the end, 8,448 were fixed buckets and rings, which fill early. Nearly all of 8,523 others were the store's tombstones, of which 16,384 are kept. At this pace those level off in the fourth hour. |
| `journal-0`, memory | 270 | 302 | 316 | 322 | From minute 26 on, the JVM's own account rose by 3 MB. RocksDB's cache took 14 MB and stopped. About 20 MB are not explained. |
| `journal-2`, memory | 245 | 260 | 282 | 305 | It was restarted now and then, and stayed below `journal-0`. |
| `metadata-0`, memory | 130 | 135 | 146 | 150 | Its two steps came when it stopped leading and took clients. Its heap grew by 2 MB. |
| `controller-1`, memory | 62 | 38 | 39 | 50 | It ended below its first quarter. |
| `executor-3`, its workers | 365 | 399 | 414 | 430 | It ended at its peers' size. |

Every disk levelled off. A store node's did so at 2,200 MB, which is twice that of the first soak, and an executor's at about 1,600. The store grew until the visiting apps had ten revisions each. The build of the first soak kept no revisions.
