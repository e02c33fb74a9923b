# A hung disk took every blocking thread of a process

**Who found it.** An independent review of the copies of a program.

**How it showed.** The disk of a `file://` store hung. After some minutes no sleeper woke, though its files were on its executor's own disk. The embedded metadata store stopped too.

**Cause.** Each call gave up after 5 s and left its thread in the kernel, and each retry took another, until Tokio's 512 were gone. A hung cache could do the same.

**Fix.** Each disk has a share of the pool, and a call keeps its place until the kernel lets go of it (`checkpoint/src/threads.rs`): 48 for a store's reads, 48 for its changes, and 256 for a cache.
A call to the store that is given up while it queues never runs. A runtime of the store's own was considered, but its queue of abandoned jobs would grow without limit.

**A script that had lost its aim.** The review's script hurried the leak by stopping 100 programs. Another fix had since paced the storing of their output, so the script held before this one, with 148 threads after 90 s.

**Tests.** `a_store_whose_disk_hangs_leaves_threads_for_other_work`, `a_cache_whose_disk_hangs_leaves_threads_for_other_work`. A named pipe stands for the disk.

**Cost.** One more task for each call. A store of files deletes one object at a time, not ten.

**One hung file,** the next review showed, then took all 48 places for reads within a minute, and stopped the whole store. An object now gets four, so it takes twelve such files.
The test is `one_file_that_hangs_leaves_the_rest_of_the_store_in_use`.
