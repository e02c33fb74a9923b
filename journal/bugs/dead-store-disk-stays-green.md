# A store node with a dead disk passed for a healthy one

**How it showed.** A running store node's disk gave only I/O errors. `status` stayed green for 75 s and no copy was made elsewhere. The next disk was then replaced,
as the documents allow on green, and 3 of 12 sleepers could not be woken.

**Cause.** The probe read a ledger that does not exist, which touches no disk. A scrub that failed only logged a warning. And a copy was in doubt only if its node had restarted or left.

**Fix.**

- The node writes, syncs and reads back a block every 2 s, and notes any read or write that has hung for 20 s (`plugins/bookie/DiskTest.java`). `status` asks for the result.
- After 5 s of failure, or 30 s in which a registered node answers nothing, its repairer takes it out of service (`crates/bookkeeper/src/named/health.rs`). Writers and repair then avoid it,
  and its copies are made again. It does not exit, since a disk that takes no writes may still have the last good copy, and readers go on asking it. Each change raises its boot count, so on its return all its copies are checked.
- A copy that the scrub finds bad or unreadable is marked in the index, and `status` counts the marks. If its node cannot take it again for 20 s, it is made elsewhere.
- Repair reads a new copy back before it records it, and an object is overwritten only by one whose every copy has been read back. An I/O error never proves a copy bad:
  the node used to answer "no such ledger" when it could not look the file up.

**Tests.** `a_running_node_whose_disk_gives_only_errors_is_reported_and_repaired_around` and `a_node_that_hangs_on_one_file_is_reported`, with real nodes, and all of `crates/bookkeeper/src/named/seeded`.

**Cost.** One sync every 2 s on each store node. Repair and overwrites read what they write; the time was not measured. The index has new directories and a new mark, so
store nodes cannot continue an index that an earlier build of 0.3.0 made.
