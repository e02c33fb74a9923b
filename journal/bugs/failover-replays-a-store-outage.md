# A failover while the checkpoint store was out replayed the whole outage

**How it showed.** A program kept changing a heap of 40 MiB while the store was read-only. When its executor died 80 s later, its user waited 58 s.

**Cause.** [Drafts](../drafts.md) were bounded by giving up, in four places, each of which counted on a checkpoint coming soon:

- The owner made no more once 32 MiB or 128 of them waited for the store.
- One of over 128 MiB was never sent, and a standby kept no more than that for a program.
- A standby dropped a chain that had not grown for two minutes.
- Three new heaps that waited for the store kept every other on their executor from being captured.

**Fix.** Drafts are bounded by merging. Those that wait behind an upload become one whenever they have doubled, so they take two or three times
what the guest has changed, however long the outage is. On the standby a merge replaces its parts. Large drafts are sent once an upload is 4 s late. The owner
repeats the last draft of an idle chain, so that it is kept. One more heap is let in each second. The old limits still hold on an executor that has no memory to
spare: one that is over half full, or that the work could fill to over three quarters.

**What remained,** until [holders](../holders.md) put drafts on disk. On such an executor, drafts stop as before, and [a test shows it](../../known-issues/fixed/failover_during_a_store_outage_replays_little_of_it.py).
Going on regardless would have its workers killed for memory, during an outage in which few can be restored. Drafts would have to go to the disk, which
needs encryption, a budget and a watch for a disk that hangs. That was not built.

With memory to spare, drafts go on, but fall far behind if cores are short. Each is most of a heap that is constantly rewritten, and is compressed and merged at a
lower priority than the guest's. On starved cores, a failover took 17 s with a heap of 0.8 GB, 27 s with 1.5 GB and 54 s with 1.9 GB.
[A test shows it](../../known-issues/drafts_fall_behind_on_a_starved_core_in_a_store_outage.py) with 300 MiB, on one core that four other processes compete for. A run like it with three took 41 s, nearly all of it in replay.

Two more were found by reading. [A refused draft is now sent again](refused-draft-is-never-sent-again.md). [An upload that hangs no longer holds up other huge layers](hung-upload-holds-up-huge-layers.md).

**Tests.** `a_standby_is_spared_the_replay_however_long_the_store_has_been_out`, `however_long_an_upload_takes_drafts_of_any_size_go_on_and_take_what_has_changed`,
`an_upload_that_ends_during_a_merge_takes_only_its_own_drafts`, `a_merge_replaces_its_parts_and_a_large_one_needs_memory_to_spare`,
`drafts_are_kept_for_as_long_as_their_owner_offers_them`, `heaps_that_wait_for_the_store_keep_no_other_from_being_captured`.

**Cost.** During an outage, a busy program is captured, merged and sent every 4 to 10 s, and executors may fill to half their memory with drafts. No format changed.

**The starved core is open again.** With holders its test held twice, and was made an ordinary one. In the first whole run of CI, where other tests shared its core too, the program did not answer
within 10 s even before the kill. That was not traced, so the fix is not shown, and the test is back among the known issues, unchanged.
