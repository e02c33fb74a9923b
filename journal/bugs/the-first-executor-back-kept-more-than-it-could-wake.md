# The first executor back took more than fit, and then kept more than it could wake

**Found by** [the trial with thirty small executors](../reserving-memory.md#the-trials), on the first build that reserved memory for wakes.

| How it showed | Cause | Fix |
|---|---|---|
| After an outage, an executor of 300 MiB restored 32 programs of 20 MiB in two seconds, and took 756 MiB. | Only the leader reserved for restores, by an estimate, and here that held nothing back. Why was not traced. The programs had no checkpoint yet, and a new leader would go by a checkpoint's compressed size anyway. | A restore claims its memory on its executor too, which reads the guest's size from the checkpoint. |
| After a partition, the one executor that was left had 146 of 150 programs. It kept them beside 29 empty ones, and refused seven requests in eight. | It stayed within its memory by having them sleep in turn, so no measurement told the leader that it was full. | It names the sleepers that wait for memory, and the leader moves those to executors with room. |

**Tests.** `a_start_reserves_what_its_apps_last_start_took` and `sleepers_that_wait_for_memory_move_to_an_executor_with_room_unless_its_own_wait_too`. The claim of a restore from a checkpoint has only the trial. `programs_with_no_checkpoint_are_reserved_for_by_what_their_owners_measured` was written to find the leader's mistake, and passed at once.

**Cost.** A restore that waits for memory for 8 s is raced on another executor, as any that stalls.
