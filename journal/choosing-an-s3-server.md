# Choosing an S3 server

*Since replaced by [a replicated store](a-replicated-checkpoint-store.md). The gateway remains, without our syncs, to test the S3 client.*

In production, checkpoints go to whatever S3 service the operator has. `up --replicated` needs one
too, built from a package, and our fault tests and benchmarks lean on it. Once a checkpoint is
acknowledged, the journal behind it gets deleted, so the server must keep it through a power cut.
It must also free space promptly, cost little CPU, and be one process.

## Measured

Our own client, four requests at a time, a gigabyte of random 50 MB objects, two runs each, on a
shared 32-core VM under other load. Reads came from the page cache. Syncs were traced with `strace`.

| | Write MB/s | CPU-s per GB written | CPU-s per GB read | Peak memory | Left 2 s after deleting all | Syncs for one write |
|---|---|---|---|---|---|---|
| SeaweedFS 4.48, told to fsync | 785–799 | 12.3–12.5 | 2.4–3.0 | 2,217 MB | 2,290 MB | the data file, but neither index |
| s3s-fs 0.14.1 | 1,387–1,544 | 3.0–3.2 | 19–20 | 42 MB | 3 MB | none |
| Versity gateway 1.8.0 | 1,375–1,378 | 2.9 | 0.8 | 75 MB | 1 MB | none |
| **Versity, with our syncs** | 1,464–1,467 | 1.3–1.5 | 0.8–0.9 | 55 MB | 1 MB | data, then name and directories |

With 1 MB objects the syncs show: 662–692 MB/s, against 989–1,057 without. The lower CPU is not
their doing; we also turned on the gateway's option to make ETags from CRC-64 instead of MD5.

MinIO and Garage were not tried. Both are under the AGPL, which we did not want in a default build.

## Decision

None of the three was durable as shipped. The Versity gateway is also a Go library, keeps each
object as a plain file, and has a hook between writing a file and naming it. `deps/s3` is about a
hundred lines around it that sync the data in that hook and the name afterwards. The protocol, signatures and listing
remain the gateway's. Copies and multipart uploads, which Driftwood does not use, are refused, so
that no object is written unsynced.

To check, we ran each on an ext4 image, wrote 200 objects, copied the image at once without what
was still in its page cache, and mounted the copy. Ours had all 200. The stock gateway had none.
`kill -9` alone would not have told them apart, so `tests/store_node.rs` does not guard the syncs.

All of this ran in a network namespace with nothing but loopback, apart from the power cut; none of
the servers needed more.

## What it is not

It keeps one copy. While it is down, programs run on and their journals grow; if its disk is lost,
so are the checkpoints. Use a replicated service for anything that matters.
