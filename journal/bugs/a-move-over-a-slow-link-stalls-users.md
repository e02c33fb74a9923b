# A move over a slow link stalls users

**Found by** an independent review of the fixes to disks and moves. It is older than those.

**How it shows.** A program has a heap of 200 MiB and a checkpoint every 10 s, and its user has it read that heap twice a second. It is moved to an executor behind a link of 40 Mbit/s.
`migrate` succeeds, and the next request waits 44 s, which is about one download of the heap. With the default period of checkpoints it waits 3.9 s.

**Cause.** The leader took a round that was long for its download for one that the program had outrun. It adopted the newest checkpoint, so the destination threw away the heap that it had loaded.
[Giving up a round after 20 s](a-guest-that-never-blocks-held-up-a-drain.md) did the same in the middle of a download. And a download of over 60 s made the move start over.

**Fix.** An executor's vitals name the replicas for which bytes are arriving, and that time does not count against a round. The next round, which replays what happened meanwhile, gets time in proportion.
A first try still goes to another destination after 60 s, if there is one and no operator chose this.

One run each, with the heap and the link above:

| The user reads the heap | Destination | Longest wait |
|---|---|---|
| Twice a second | A new standby | Under 1 s |
| Twice a second | No standby | 0.4 s |
| Without a pause | A new standby | 0.6 s |

**Tests.** `a_drain_waits_for_a_long_download_and_for_the_replay_of_what_happened_meanwhile`, `a_move_leaves_a_slow_link_for_another_destination_unless_an_operator_chose_it`, `a_restore_counts_as_downloading_only_while_bytes_keep_coming`.

**Cost.** Such a move takes as long as its download. Vitals have one more field, which 0.4.0 ignores.

## A sleeper

A sleeper has no worker to load its heap, so its two rounds took milliseconds, and it went to an executor that had only the ends of its layers. A first fix had the second round wait for the parts that it borrows. Users still waited 109 s, for a reason that was not traced, so it was taken out.

The second round now waits until the destination has the whole checkpoint (`Holders::bring`). It looks at the chain when the borrowing has ended, and takes whatever is missing from the store.
**That alone failed too:** the move took 88 s, and the user then waited 118 s for the same bytes. We had blamed a lender that timed out. But a replica is no duty, so after 20 s its executor reported the program as a leftover, and the leader had it discarded. That forgot the replica's claim, and the heap was dropped as it arrived. A holder now discards nothing of a program that it has a replica of.

An independent review proposed making the destination a standby first. That was not built, since bases are sent only as the load allows, and so the moves that relieve an overloaded executor would be the slowest.

The test is `a_heap_that_has_been_brought_needs_no_source_and_outlasts_the_layers_that_were_opened`. The same user now waits under a second. A sleeper's move now takes as long as its download, and its chain is in the destination's memory until it is assigned there.

## What is left

If the destination is no standby, a guest that never blocks still goes live before its heap is there, since it starts again from its newest checkpoint. Its user waited 45 s. If it rewrites its heap faster than the link carries it, no move can avoid that.
