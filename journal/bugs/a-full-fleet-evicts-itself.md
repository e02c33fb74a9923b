# A full fleet evicts itself

**This is open.** Its first step has a test that is expected to fail, `an_executors_leftovers_do_not_wait_for_other_nodes_lists`. The design below is not built.

**How it showed.** In the second try of [the full load](../the-full-load.md#the-full-size), with 300 executors, the default settings and no fault, the leader evicted 588 healthy executors for silence in 27 s, and its successor 449 more.
Restores then waited for logs in the journal, and users for over 30 s. No replay diverged. In the first try, 156 were evicted in 10 s.

## Cause

**The leader stopped reading an executor's control connection, and then held the silence against it.**

1. Anchors' `Inquire` and `Witness` reports, and executors' `Leftovers`, share one queue of 1,024 lists (`leader_term/inbox.rs`). The leader takes one at a time, only when no report, tick or API call waits, and yields after each.
   That was the fix for [an earlier bug](new-leader-reads-every-anchors-list.md).
2. Hundreds of starts a second kept the leader busy. Then users began to connect, 667 at each anchor within a second or two. An anchor reports programs as soon as it has any, so that can take two lists for each. The queue filled.
3. Every executor sends `Leftovers` when it connects and every 20 s, even if it has none. Its session's reader then waits for room in that queue (`session.rs`, `listen`), and **its vitals lie unread in the socket.**
4. After `CONTROL_SILENCE_MAX`, which is 3 s of ticks, the detector ignores the executor's heartbeats (`detector/node.rs`, `handle_heartbeat`). It is evicted 250 ms later, and the event says "it fell silent".

**What kept it going.** An evicted executor joined again after 1.6 s, sent `Leftovers` at once, and was caught again. Each eviction gave the leader more work that goes before lists. A new leader asks everybody for `Leftovers`, so an election began it afresh.
The guard against shared silence needs over half of all nodes to be silent at once. These fell silent in the order of their timers, and each was gone a few ticks later.

## How we know

Nothing records the queue's length, so it was not seen to be full. The rest is from the leader's whole log and the machines' counters.

**Executors were evicted by their age.** They had been started over 15 s, and fell in that order. All 300 first boots were suspected at an age of 83 to 89 s (204) or 107 to 112 s (96). Those 96 were the oldest, and had sent their report of 80 s before the trouble began.
The 288 later boots were suspected at an age of 5 to 12 s. Old and new boots whose `Leftovers` were due in the same second were suspected after the same time, though nothing else relates them:

| `Leftovers` due at | First boots | Suspected after, s | Later boots | Suspected after, s |
|---|---|---|---|---|
| 07:31:05 | 10 | 3.7 to 3.8 | | |
| 07:31:10 | 21 | 5.0 to 5.3 | 6 | 5.1 to 5.5 |
| 07:31:14 | 23 | 6.8 to 7.7 | 15 | 7.1 to 7.2 |
| 07:31:21 | 19 | 7.7 to 8.5 | 21 | 8.0 to 8.6 |
| 07:31:25 | 7 | 9.9 to 10.1 | 30 | 9.5 to 10.0 |

With ticks on time it would be 3.1 s. We take the rest for late ticks, of 60 ms at first and 160 ms at the end. The time from suspicion to eviction also grew, from 0.2 to 0.4 s.

- **The onset.** Five labs connected their users from 07:30:57 on, and three more at about 07:31:05. `status` called two of those three's anchors silent, from 07:31:04.9 and 07:31:06.9: their readers wait at the same queue. The first executor was suspected at 07:31:08.9.
- **Hardly anybody came back.** 588 of 597 suspicions ended in an eviction. In the third try, all 174 that no fault caused were over within 0.27 s.
- **The victims were well.** The first one's machine lost none of its time, was a quarter busy, and sent 8,000 packets a second until its log was sealed. It started a program 0.2 s before it was suspected. No executor's saved log has it losing the leader, whose writer went on.
- **The leader's network did not change.** It took in 25,000 to 32,000 packets a second before and during the storm.
- **The other storms fit.** The second leader's victims were 4 to 14 or 28 to 33 s old. In the first try, where all started together, they were 145 to 154 s old.
- **Nobody else was asked.** The verdict is the leader's alone, and followers do not log what they hear.

**Our first guess was wrong.** We blamed heartbeats that the leader's tunnel had dropped, as its thread was 80% busy. A second witness, or fewer heartbeats, would have mended nothing. That 580 of the 588 fell together with the other executor of their machine
also looked like the network, but the two had been started together.

**Not known:**

- Why the third try escaped. It had as many starts and users, yet no anchor was called silent and suspicions did not go by age, so the queue was never stuck for 3 s. The longer timeout cannot explain that. It also had `--no-rebalance`, which takes work out of every tick
  (`cluster/placement.rs`), but the profile is too coarse to show that. **So `--evict-after-ms 5000` is no proven remedy:** it only makes the 3 s into 8.
- Why restores waited so long for logs. The second leader reported that 22,933 times.

## The design

The first rule removes the cause. The second keeps users from waiting behind starts, and the third bounds the harm of any cause that we have missed.

1. **A session's reader never waits for the queue of lists. The sender waits instead.**
   - A node may have four lists that the leader has not read. The leader sends a new `Down::ListRead` for each (`protocol/src/control.rs`, `leader_term/mod.rs`), and the count begins afresh with each connection.
   - `net/src/uplink.rs` takes from `questions` only while it has such room, and all lists go that way. They still follow earlier reports, as `Leftovers` must follow `Holding`.
   - An anchor (`anchor/src/node.rs`) gets room first and then asks its switchboard, so programs gather into pages while the leader is busy. An executor (`holder/mod.rs`, `holder/giving_way.rs`) sends all its `Leftovers` from one task, in order.
     It drops a list that it only relays if there is no room, as the leader does today.
   - `inbox.rs` loses `LISTS_MAX`, the wait and the drop. The sessions bound the queue, and one that exceeds its four is hung up on.
   - `Leftovers` must not simply be dropped: audits and long sleepers' copies wait for the first. Nor may they go before ticks, which was the earlier bug. A longer queue only puts the storm off.
2. **Lists get a share.** After each tick the leader reads lists until it has seen about 8,000 ids or 256 lists, without yielding (`leader_term/mod.rs`). It skips that while victims have their head start. Those two bounds are guesses, to be set so that it takes under 10 ms.
3. **An executor whose heartbeats arrive while its connection is silent is *mute*, which is a cause of its own** (`detector/node.rs`), and the event says so. If executors of more than one rack have been mute for over a second, all that are get `EVICT_IN_DOUBT_AFTER` (`detector/mod.rs`).
   The second lets the first victims see the next. Dead machines send no heartbeats, so no real failover is slower. Alone, this would only have put the storm off.

The leader should also export the queue's length, its oldest list's age and the time between ticks, and `benchmarks/fleet` should record them.

## How to show it before the next full run

- **The simulation** runs the real loop, but its leader takes no time, so the queue never fills. Add a fault that stops the leader from reading lists for 30 s, while users connect to enough new programs to fill it. No executor may be evicted and no anchor suspected.
  Today each should be evicted about 3.3 s after its next `Leftovers`. With a frozen executor added, its failover must take no longer than usual.
- **The detector's tests:** executors of several racks go mute 100 ms apart and none fails before 10 s, and one that is mute alone fails as today.
- **A local rig** needs no large fleet, only a busy leader: five executors, four anchors and 3,000 small programs, with the controller on one core. Keep 500 API calls under way, and connect to all programs at once.
  The sign is an eviction at an age just over a multiple of 20 s, plus 3. This has not been tried. **See it fail before trusting the fix,** and run it with and without `--no-rebalance`.

**Expect a few evictions even then.** In the third try, 18 silences in 190 s lasted over 250 ms, and none over 370. They were of seven executors on four machines, whose hosts took 53 to 77% of their time just then.
The defaults will evict those, so the rig should also show that such an eviction during the starts stays alone.

The first storm also showed that [a lender's broken connection was called corruption](a-lost-lender-was-called-corruption.md).
