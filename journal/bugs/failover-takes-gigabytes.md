# A failover beside a downloader took gigabytes on the survivor

**How it showed.** Three programs had downloaded 1.5 GB. When their executor was killed, a survivor with 512 MiB grew to 1.7 GiB or more.

**Cause.** A sleeper's span begins up to 40 s back, and its neighbours' records lie in the same entries. Those were read 16 segments of 1,024 at a
time, whatever their size, and kept for 3 s. So were copies of the downloaders' chunks, though their own checkpoints were far ahead.

**Fix.** No more entries are read at once than would fit in a quarter of the executor's memory if all were full. A segment's entries are kept
only if they are small, and a reader's chunks only from where it asked for them.

**Test.** `a_small_executor_reads_little_at_a_time_and_keeps_no_noise_that_nobody_asked_for`.

**Cost.** An executor with less than 64 GiB has fewer reads in flight, and one with less than 16 GiB shorter ones, so a long tail takes it longer. A
reader that comes late for a large segment reads it again. Neither was measured. No format changed.
