# A merged file replaced its sources before it was synced

**Found by** an independent review, by reading. A test with a disk that forgets unsynced files then showed it, and so does the simulation. It was not shown with a real power cut.

**How it showed.** A holder merged its files, and deleted the sources about a second later. A power cut then left neither. All holders merge at about the same moment, so one power cut could take every copy but the store's.

**Cause.** The cache synced a file only when it overwrote one. Its write-back thread sends pages to the disk, but makes neither a file's size nor its name durable, and skips small files. A proof could read a file that was only in the page cache.

**Fix.** A file that others have replaced goes only once those, and their folder, [are synced](../one-list-of-what-to-keep.md#the-deleter). So are the files for which a holder vouches to the leader.
Linux reports a failed write once, and then counts the pages as written. So the cache remembers a file whose write-back or sync has failed, and that file replaces none.

**Tests.** `a_power_cut_just_after_a_merge_leaves_the_merged_file_or_its_sources`, and the simulation's rule for every deletion. No test makes a real disk fail a sync.

**What is left.** A new file that replaces nothing is still not synced. A power cut may take it, and the store and the journal then have what it held.
