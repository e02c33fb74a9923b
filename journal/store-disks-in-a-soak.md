# Why store nodes' disks grow in a soak

*This is overturned: [unused modules are now deleted](deleting-modules.md).*

In a soak of 36 minutes they grew from 0.8 to 2.1 GB. We ran a lighter one of 12 minutes, with 28 faults, and each minute looked up every file of every store node in the index.

| MB, both copies | After 2 minutes | 6 | 8 | 11 |
|---|---|---|---|---|
| Modules | 85 | 214 | 257 | 342 |
| Machine code | 142 | 356 | 428 | 570 |
| Layers of programs that exist | 88 | 113 | 179 | 216 |
| Deleted, and waiting for the next collection | 0 | 0 | 0 | 0 |
| Layers of removed programs, copies that repair had moved, and files with no record | 0 | 0 | 0 | 0 |

Deleted files showed in one other sample, as 29 MB. Layers rose and fell with the visiting programs, to at most 237 MB in 86 files; the run was too short to show them level.

So no file had been lost track of. The soak deploys a module that the cluster has never seen about once a minute, and each took 43 MB, and 71 more for its machine code.
Machine code goes once it has been unused for 15 minutes under one leader. **Modules are never deleted,** as [the guarantees say](../docs/guarantees.md), so the store grows by two copies of each
build that is deployed. A module cannot be made again, its key is its hash, and the store cannot fence a deposed leader: a late deletion could take a module that has just been deployed again.
`benchmarks/soak.py` will therefore always report these disks as growing.
