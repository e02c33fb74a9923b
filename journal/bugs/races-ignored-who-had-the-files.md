# Races ignored who had a program's files

**Who found it.** An independent review.

**How it showed.** The store was out, and five of eight executors restarted with their disks. Programs whose holders were all among them went to the three survivors, which had no files. Some users waited for 33 to 49 s, beside executors that had reported those files at once.

**Cause.** A stalled restore was raced on a new standby, or wherever the score was best, and the score minded files only for a failover. Each hopeless rival had to stall for 8 s too, the wait for the next doubled, and such rivals kept the two places that an executor has for races.

**Fix.** An executor that has reported the files is asked first. It waits neither for the next race nor for a rival without files, and has 16 places. It is tried once, so a slow restore elsewhere is still not begun again for ever.

Counting files in the score, as the review first proposed, would not have been enough, since standbys are asked before any score. Letting the owner page in from such an executor would save the first 8 s too, but needs its list of lenders restated, and was not built.

**Test.** `stalled_restores_are_raced_at_once_where_their_files_are_whoever_else_is_trying`. The review's case then had a longest wait of 7.9 s.
