# A journal node exited whenever one damaged entry was read

**How it showed.** An independent review flipped a high bit in the size that precedes an entry in a journal node's entry log. The node ran out of memory and exited when that entry was read.
Repair reads every entry of a node that has restarted, so it could never replace this one. The other two copies were not touched.

**The cause.** BookKeeper allocates a buffer of whatever size the file says, on the heap if there is no room outside it, and our servers exit when the heap is full.

**The fix.** `plugins/bookie/BoundedReads.java` limits that buffer to 32 MiB. No entry is over 5 MiB. The read then comes up short, which is an I/O error like any other.

**Test.** `a_bookie_outlives_an_entry_whose_damaged_size_exceeds_its_memory_and_is_repaired`.

**Cost.** One reflective call for each entry that is read from a file. [What such damage did to a compaction](a-damaged-size-costs-the-rest-of-an-entry-log.md) was fixed later.
