# A move over a slow link stalls users

**Found by** an independent review of the fixes to disks and moves. It is older than those. **It is open, and no fix has been tried.**

**How it shows.** A program has a heap of 200 MiB and a checkpoint every 10 s, and its user has it read that heap twice a second. It is moved to an executor behind a link of 40 Mbit/s.
`migrate` succeeds, and the next request waits 44 s, which is about one download of the heap. With the default period of checkpoints it waits 3.9 s.

**The cause** has not been traced. Probably the destination goes live on a newer checkpoint than the one that it has downloaded.

**Test.** `known-issues/move_over_a_slow_link_stalls_users.py`, which is expected to fail.
