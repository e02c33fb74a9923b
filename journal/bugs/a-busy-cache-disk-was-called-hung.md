# A busy but sound cache disk was called hung

**Who found it.** An independent review of [the fix for slow disks](a-slow-cache-stalled-its-programs.md).

**How it showed.** After a restart, 20 programs walked their heaps at once, on a disk that gave them 50 MB a second. `status` said to replace it, and programs would have left it.

**Cause.** The timed read queued behind the guests' own. So it measured its share of the disk, and took that for the whole. Its four pieces also counted as one call, so a queue of 2.5 s passed for a hang of 10.

**Fix.** The trial may take as many times longer as there are guests that get nowhere. Each piece is a call of its own.

| Rejected on paper | |
|---|---|
| The device's own counters | A network or FUSE file system has none. |
| Workers report what they have read | Hits in the page cache would count, and hide a slow disk. |
| A trial that is deep enough to take most of the disk | It lengthens the stall that it is to explain. |

**Test.** `a_disk_that_many_guests_read_at_once_is_judged_by_what_it_gives_them_together`.

**Cost.** Guests that only lack a core count as readers too. While many do, a slow disk must be that much slower to be found.
