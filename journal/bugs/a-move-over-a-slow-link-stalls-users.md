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

## What is left

If the destination is no standby, two kinds of program still go live before their heap is there: a sleeper, which no worker loads, and a guest that never blocks, which starts again from its newest checkpoint.
We tried having the second round wait for the parts that it borrows, and keeping those for as long as the replica. The runs above had that too. Users of these two kinds still waited 109 s and 45 s, for a reason that was not traced, so it was taken out.
Making the destination a standby first would probably cure both. `known-issues/move_over_a_slow_link_stalls_users.py` shows the sleeper's case, and is expected to fail.
