# A project's files were counted once for each program

**Found by** an independent review.

**How it showed.** An app had a data file of 100 MiB and 24 tiny programs. After a failover, an executor of 2,000 MiB that really used a tenth of that counted itself full, and programs were stopped or left without an executor.

**Cause.** An overlay's files are in its zygote's heap, and the kernel's `statm` counts a page that a worker has inherited as that worker's too. The executor added those figures up.

**Fix.** A worker counts only for what it has beyond its zygote. `smaps_rollup` would be exact, but walks every page of every worker under its memory's lock. Mapping the files from shared memory would have mended only them, and not the rest of a zygote's heap.

**Test.** `what_workers_share_with_their_zygote_counts_once`.

**Cost.** The few pages of its zygote that a worker rewrites are not counted.
