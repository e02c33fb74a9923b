# After a failover or a move, each program with a history read its old log by itself

**Found by** an independent review, by reading. It reckoned 110 MB for each program at the full load, and 300 GB for a rack.

**How it showed.** With 16 programs to an executor, the journal nodes sent 178 MB after the loss of two executors, where they send 15 without `[history]`. After 242 moves they sent 1,167 MB.
The review also once saw 780 of 800 victims get gaps. **That was not reproduced, and its cause is not known.**

**Cause.** A program's records since its last checkpoint go to its history once the next checkpoint is stored. The leader gave that job to whoever had written the last of them. After a failover or a move that is the new owner, which has only the last seconds in memory.
It read the rest from the old log, of which the program is a hundredth. It did so even after a move, though the old owner was alive and had those records in memory.

**Fix.** Each log's part is copied by its writer, or else by one executor for all of that log's programs, which reads it once for them. [The design](../reading-a-lost-log-once.md) has the options and the figures.

A copy that could not read its log within two minutes used to begin again from the start, and left a gap after 15. It now hands in what it has after one minute, and the next goes on from there.

**Cost.** A failover or a move makes one more segment and one more save for each program. A lost log is now kept for about 15 s longer. An executor keeps the records of a program that has left for 90 s, where it was 30, within the same bound on memory.

**Tests.** `crates/controller/src/cluster/tests/archiving_after_moves.rs`, and `crates/executor/src/history/sweep/tests.rs`.
