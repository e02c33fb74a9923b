# A journal node lost its copy of an entry if its disk failed once during a compaction

**How it showed.** It was suspected from reading, and then reproduced by running BookKeeper's compactor on our storage while reads or writes failed. Each time the node
had had a sound copy, and had none afterwards. The other nodes' copies were not touched, but `status` would have been green until the next scrub.

| During the compaction | The entry afterwards |
|---|---|
| The copy that it has just made cannot be read back. | The index points into a deleted file. |
| That copy is written wrongly. | The same. |
| The file holds a bad copy, and the one that repair wrote cannot be read. | The index points at the bad one. |

**The cause.** It came with [the fix for repaired entries](repaired-journal-entry-went-bad-again.md). `CheckedStorage` took a copy that it could not read for a bad one. And if the new copy was bad
and the indexed one sound, it left the index alone, though that one could be in the file that the compactor deletes next.

**The fix.** An error in reading ends the compaction, which keeps the file and is tried again later. If the new copy is bad and the indexed one is sound, that one is written again and read back,
and the compaction ends if that fails too.

**Test.** `a_compaction_loses_no_sound_entry_when_the_disk_fails_to_read_or_write`, in which all three rows fail without the fix.

**Cost.** One more write and sync for each bad copy that a compaction finds beside a sound one. While an entry stays unreadable, every attempt copies the file's live entries again, and that space is freed only with their
ledgers. Repair or the ledger's deletion ends that.

**Later.** [A damaged size could take the rest of the file](a-damaged-size-costs-the-rest-of-an-entry-log.md). Since that fix, a log with a bad copy is compacted by the index, so a copy that was repaired earlier is left alone. The third row now needs a repair during the compaction, and the test has one.
