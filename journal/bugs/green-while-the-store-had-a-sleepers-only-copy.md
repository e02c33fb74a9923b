# `status` was green while the store had a sleeper's only copy

**Found by** an independent review, by reading. The controller's tests then showed each case.

**How it showed.** There were three ways.

| Case | Cause |
|---|---|
| A long sleeper's only files were of an older checkpoint, or led nowhere | An executor named the programs that it had *any* file of, and each counted as a copy. |
| No executor had room for a copy of a long sleeper | `status` named only the downloads that were under way. |
| A sleeper's owner had a cache with no room for it, and there was no standby | Only an executor with no cache at all was counted. |

The loss of a long sleeper's holders also took up to 90 s to notice.

**Fix.** An executor says where its whole chains of each program end, and one counts only if that is the saved checkpoint. The leader remembers who said so, and stops counting a copy when its executor is evicted or retires, or when it has it discarded.
It walks the long sleepers every 2 s, a thousand in each tick. `status` warns of each that nobody has and nobody has room for, and of each sleeper that neither its owner nor a standby has room for.

**Tests.** `a_long_sleepers_files_count_only_if_they_reach_its_checkpoint_and_their_executor_is_up`, `a_sleeper_that_its_only_executor_has_no_room_for_is_a_problem`, and `a_long_sleeper_is_not_copied_while_it_has_a_holder_nor_to_a_cache_at_its_limit`.

**Cost.** The leader keeps about 150 bytes for each long sleeper, by a count of its fields, where it kept an id.

**What is left.** A new leader waits 20 s for executors to name their files. A file that goes bad, or is deleted behind its executor's back, counts until that executor's scrub finds it.
