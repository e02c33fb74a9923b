# Four things that a holder kept or repeated without a bound

**Who found them.** Reviews of [holders](../review-of-holders.md), [the seal](../review-of-the-seal-and-slow-executors.md), [the event path](../review-of-the-event-path.md) and [disks](../review-of-layers-disks-anchors-and-python.md), mostly by reading.

| How it showed, and why | Fix | Test |
|---|---|---|
| Each broken connection's forwarded chunks stayed for 30 s outside the limit, though nothing could reach them once another had replaced it | They go when they are replaced | `a_broken_connections_chunks_go_as_soon_as_another_replaces_it` |
| A heap that was arriving used up a standby's share of memory, so that it took no other program's drafts | An arriving heap counts only against other heaps. Streaming it to a file, as the review proposed, was not needed for that | `a_heap_that_is_arriving_keeps_no_other_programs_drafts_out` |
| With a slow disk a third heap was in memory, since a capture for the store did not wait for the last to be written, as a draft does | It waits by the same rule, but for 30 s at most, and not if only the store can take the last | `a_checkpoint_waits_for_the_last_heap_to_leave_memory_but_not_for_ever` |
| On a full disk, a corrupt stored layer was downloaded every second, to see whether its copy could go | After damage, the next try is 20 s later | `a_full_disk_seldom_has_a_corrupt_layer_read_again` |

**Cost.** While memory is short and the disk slow, a routine checkpoint can be 30 s late. An owner may merge a large part in vain before a standby refuses it. Drafts still wait while a heap that has arrived is being written.
