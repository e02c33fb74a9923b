# A slow disk or core made a fourth copy of a heap

**Who found it.** CI, where `saving_a_guest_that_fills_its_room_takes_the_executor_under_three_times_as_much` saw an executor take 407 MiB for a heap of 128. That run took 21 s, where 9 is usual. The test had [failed once before](../review-of-the-event-path.md#a-memory-test-that-failed-once), with the same figure as a likely one.

**How it showed.** A guest may have a quarter of its executor. Three copies in the executor, beside the guest, are therefore all of the machine.

**Cause.** Four things each hold a whole heap: the newest draft, an upload, a merge of the files on disk, and an audit. [The first fix](saving-a-heap-takes-too-much-memory.md) had them take turns. Uploads later gave up their turn, so that one that hangs would hold up no other program, and a merge kept its result after its turn. Since then only their speed kept them apart.

The third copy was not reproduced. We sampled the executor's anonymous and shared memory every 20 ms instead.

| The test's surroundings | Runs | Peak above idle, MiB | What the samples showed |
|---|--:|--:|---|
| A busy machine | 12 | under 384 | Not sampled |
| And 1.2 GB written and synced again and again | 12 | 282 to 284 | A draft beside the merge for its upload |
| Each `fsync` of the executor delayed by 0.9 to 3.6 s | 4 | about 281 | Also an upload beside a draft, and two results of merges or audits side by side for 1.5 s. Once the next draft came 20 ms after one of those two had gone. |

So every pair overlaps, and nothing stopped three. Which three met in CI is not known. Delaying the syncs of the whole cluster showed nothing, since it did not start.

**Fix.** A program has one turn for a layer of over a sixteenth of the executor's memory, which its upload, its merges of files and its audits take for as long as they hold their copy. Drafts already wait for each other. That makes two copies, at any speed.

We considered one turn for the whole executor, which brings the hung upload back, and one that captures take too, which a full disk would deadlock. An audit that reads a piece at a time would remove only one of the four.

**Tests.** `an_audit_waits_for_the_upload_of_its_own_program_only_and_not_for_ever` and `files_are_not_merged_while_an_upload_holds_the_heap_and_drafts_still_reach_the_disk`. The test that failed is unchanged.

**Cost.** Such a program's checkpoint can wait for its audit, and its next draft for a merge that waits. An upload that users wait for takes no turn.

## In a long outage

At first every turn lapsed after 30 s, because an upload waits out a whole outage of the store, in which files must still be merged. The upload kept its copy, so a fourth was still possible.

**Fix.** An upload's turn no longer lapses. Once it has lasted 30 s and another is wanted, the upload drops its copy, and makes it again afterwards. Each time it may keep it for twice as long, so that a slow store gets it in the end, but for two minutes at most while the store is down.
The chain may have been merged meanwhile, and the abandoned write may yet land. So each try has a tag of its own, with the same count of rewrites, and the one that is not saved is deleted as any superseded layer is.

Spilling the copy to the disk would have kept its name, but needs room and encryption there just when the disk fills with drafts.

**Test.** `an_upload_that_waits_out_an_outage_lets_its_copy_go_before_another_is_made`. The doubling for a store that is only slow has none.

**Cost.** Such an upload may be merged and sent up to twice over, and in an outage a merge of that program's files can wait for two minutes. A merge or an audit that itself holds its copy for over 30 s still loses its turn, since a merge may be waiting for a repair that needs the audit.
