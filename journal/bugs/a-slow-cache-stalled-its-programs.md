# A slow cache disk stalled users for longer than a dead one

**Who found it.** An independent review of the copies of a program.

**How it showed.** One executor's cache read 1 MB a second. A request that walked a heap of 64 MiB took 87 to 92 s, beside two ready standbys and under a green `status`. With the disk hung, it took 9 s.

**Cause.** A guest loads each page from that disk as it touches it. The watch of the disk saw only a call that did not return for 10 s, and the worker's watchdog only a worker that used no CPU at all.

**Fix.** A disk that is too slow counts as hung, and all else follows from that: `status` names it, and its programs leave by planned moves, each with the usual proof. While any guest computes with under a tenth of a core,
the cache times one read of 1 MiB a second, past the page cache, and less the time that its thread waited for a core. Five in a row of over 125 ms condemn the disk, and sixty quick ones clear it (`checkpoint/src/slowness.rs`).

| Design, of which only the last was built | |
|---|---|
| The watchdog kills a worker that mostly waits | That drops memory without proof, and a large heap on a sound disk looks the same. |
| The worker times its own reads | On an overloaded executor it waits for a core after each, and would blame the disk. |
| Time a read every second, always | Any disk is slow while it is busy. Executors would be emptied just after a rack's loss, with no user suffering. |
| **Time reads only while a guest is starved** | It takes both the harm and its cause. |

The first version counted five trials however long each took. At 1 MB a second each queued for seconds behind the guest's own reads, and the user still waited 29 to 34 s. A trial now counts once for each second, up to four, and the user waited 18 and 20 s.

**Test.** `a_slow_disk_counts_as_hung_once_a_guest_suffers_and_until_it_has_long_been_quick`.

**Cost.** 1 MiB of reading a second while a guest is starved or the disk is condemned. A disk that is just over 8 MiB/s is not condemned, and takes half a minute over a heap of 256 MiB. Nor is one that has no file of 1 MiB.

**Where every disk is slow,** the next review showed, this refused every `start`, and the caches took no copies, so a failover waited out an outage of the store. A slow cache now keeps copies as ever, and its executor is emptied only
if some other has a sound disk. The test is `where_every_disk_is_bad_that_is_a_problem_and_programs_still_start`.

**The slowest disks** still stalled users for 35 and 37 s, at 0.2 to 0.5 MB a second. The verdict needed two trials of four reads, and each read queued behind the guests'. A trial now ends with the read that makes it slow, since the rest cannot change that. So two reads do, where it took eight. The test is `the_slowest_disk_is_found_by_two_reads`.
An independent review proposed counting a trial while it is under way, which would read as much and need a clock beside the disk's thread.
The stall did not show again with real processes: at 0.25 MB a second, on a crowded machine, the user waited 11 and 22 s before this change, and 15 and 22 s after. So only the count of reads is known to have fallen.
