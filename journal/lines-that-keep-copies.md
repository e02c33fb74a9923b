# The code that keeps copies grew

2027-01-08

An independent review counted 11,123 lines in 14 mechanisms, with comments and without tests. The aim for [holders](holders.md) was under 8,500. [The first count afterwards](repair-by-a-new-checkpoint.md) was 13,515.
I counted again, in the hope that it had taken in more than the review's had. **It had taken in less.** My count of 0.3.0 is within four lines of the review's in every row but our object store, whose change I added to the review's figure.

| Mechanism | 0.3.0 | `344cd7b9` | What is new in it |
|---|---|---|---|
| When to capture and store | 670 | 706 | |
| Drafts, now feeds | 540 | 787 | Bases, resuming, priorities |
| Upload and compaction | 599 | 868 | Sleeping without the store |
| Standbys, and choosing them | 559 | 2,207 | Their own chains and merges; two of them; racks and zones |
| Disk cache | 779 | 1,046 | Encryption, and renewing its keys |
| Backing, cold pages | 159 | 154 | |
| Fallback lineage | 587 | 663 | Adopting repairs |
| Replicas | 1,195 | 1,137 | |
| Listing, scrub, repair | 1,585 | 1,755 | Long sleepers |
| Hedges | 183 | 0 | |
| Witness, mounts | 274 | 122 | |
| Store client | 645 | 1,234 | Ranges, uploads in parts, lanes |
| Our object store | 2,899 | 2,983 | |
| Deleting | 449 | 650 | |
| **The fourteen** | **11,123** | **14,312** | |
| Paging and lending; forwarded chunks | | 653; 449 | Neither existed |

[Quicker reseeding](reseeding.md) and the reviews' suspects added about 240 more. Custody of the store, which replaced the witness, is in no row.

## What could go

I looked for public functions that only tests call, in the executor, the cache, the image and the object store. There were two, and neither is a leftover. The second road, the hedges and the audit's rounds are gone already. **So nothing was deleted.**

| Candidate | Lines, about | Why it stays |
|---|---|---|
| Our object store | 3,000 | 0.3.0's clusters have their checkpoints in it, and a cluster without S3 needs it. |
| Standbys with no cache, or that take no calls | 150 | Both are documented settings. |
| Reading 0.3.0's cached copies | 80 | One may be the last good copy when a cluster is upgraded. It can go with level 1. |
| Races for a stalled restore | 300 | An heir's disk can still hang. |

All four would leave about 10,800. The aim rested on 250 lines for standbys and 300 for the audit, and the same design then asked for a second standby, zones, encryption and ranges.
