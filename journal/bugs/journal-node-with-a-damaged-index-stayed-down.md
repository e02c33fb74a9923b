# A journal node with a damaged index stayed down

**How it showed.** With a bad block in RocksDB's files or in `lastMark`, the node exited at every start, until somebody gave it an empty disk.

**The cause.** BookKeeper cannot start without either, and nothing else looked at them.

**The fix.** The launcher reads both indexes, and looks for the write-ahead log that the mark names. If it finds damage, it moves the node's files to `set-aside/`, and starts on an empty disk, which
repair refills. The list of boots that the disk has served moves too, so the node [does not speak for the ledgers that it had](unmounted-journal-disks-set-programs-back.md).
An error that says nothing of the files, such as a lack of memory, moves nothing. With `--trust-disk`, a damaged disk is refused.

**Test.** `a_bookie_whose_index_or_mark_is_damaged_sets_its_disk_aside_and_is_refilled`.

**Cost.** Each restart of a journal node runs one more JVM, which takes 0.3 s of CPU and the time to read the indexes. What is set aside takes room until an operator deletes it.
