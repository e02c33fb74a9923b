# A full fleet evicts itself

**How it showed.** In the second try of [the full load](../the-full-load.md#the-full-size), with 300 executors, the default settings and no fault, the leader evicted 588 healthy executors for silence in 27 s, and its successor 449 more.
Restores then waited for logs in the journal, and users for over 30 s. No replay diverged. In the first try, 156 were evicted in 10 s.

## Cause

**The leader stopped reading an executor's control connection, and then held the silence against it.**

This describes the code as it was.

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

**Why the third try escaped is not known.** It had as many starts and users, yet the queue was never stuck for 3 s. We suspected `--no-rebalance`, but by the code, rebalancing had next to nothing to do before the first eviction:
no executor was new or near its limit, and the leaders' logs have no move for load.

## Making it fail

**The simulation** has a trial, `LongLists`. The leader reads one list in each tick, while 80 callers keep thousands waiting. Six executors run programs, and nothing else goes wrong.

| Ten seeds | Wrong evictions in each | Users who waited over 30 s |
|---|---|---|
| The old queue, held to one list a tick | **4 to 7** | In two seeds |
| The same, with only the rule for mute executors | 3 or 4, in the nine seeds that ended | Not counted |
| The fix | **0** | None |

With one executor paused as well, that one alone is evicted, after 227 to 249 ms.

Two earlier forms of the trial evicted nobody even with the old queue, though users stalled. About 60 senders waited there, and **a reader waits only for as long as the leader takes to read one list of each sender before it.** That must be over 3 s.
So in the storm the leader read under about 20 lists a second. It yielded after each, on threads that were busy with the API's handshakes, which would explain that.

**A local rig did not evict anybody,** on the old build. It is `python3 -m sleepers --burst`: the leader shares one core with busy processes, 500 API calls are under way, and users arrive at 3,000 or 4,000 sleepers.

| Executors; anchors | The leader's core, and the calls | Users' median; worst | What else |
|---|---|---|---|
| 5; 4 | A quarter. Pages of `ps` without URLs | 5.7; 8.4 s | |
| 15; 60 | The same | 8.0; 9.8 s | |
| 10; 60 | A half. Pages of 5, 15 and then 40 programs with 60 URLs each | 0.4 to 1.1; 2.4 to 4.7 s | **5, 7 and 11 elections** in 30 to 57 s |

So users waited behind the lists, but the leader read too many for an eviction. With costlier calls it lost its lease first, which was [a second bug](#the-api-shared-the-leaders-threads).

## The fix

1. **No reader waits for another node's lists** (`leader_term/inbox.rs`). Lists go through the one queue like any message, and the leader sets them aside. Each session has its own room for those, in bytes.
   An executor never waits: a relayed list without room is dropped, and 256 MB of unread leftovers end the connection. An anchor waits only behind 4 MB of its own.
   The one queue also keeps `Leftovers` behind the `Holding` that was sent before it, which two queues did only nearly always.
2. **Lists get up to half of each tick, before API calls** (`leader_term/lists.rs`). They are read in slices of 5 ms with one yield each, and one slice comes before the next tick, however late that is.
   Sessions get equal numbers of bytes, so a question about one program passes other nodes' pages of thousands.
3. **Mute executors of several racks are doubted** (`detector/mod.rs`). An executor is *mute* if its heartbeats arrive while its connection has been silent for a second. One rack of those fails as before, and the event says why. Records still say "silent", since their format is fixed.

`driftwood_leader_tick_seconds`, `driftwood_leader_lists_waiting` and `driftwood_leader_lists_wait_seconds` now show a leader that falls behind.

**Not built: credits,** by which a node would have had four lists unread and waited at its own end. That needed a new message, and changes to how anchors and executors send lists. Its one gain is that an anchor would gather programs into pages meanwhile,
and a short list costs little once no yield follows it. Nor do lists pause for victims' head start, since an inquiry is what hastens a sleeping victim.

### Where else a reader or a heartbeat can wait

| Place | Verdict |
|---|---|
| The queue of messages is full | Harmless, as no tick comes until it is empty. |
| The threads are busy with the API | Fixed: see below. |
| A tick takes longer than a tick, so that the next is always due | Lists would have starved, and are now owed a slice. API calls still wait, which slows their callers down. |
| An anchor reads its answers slowly, or uses up its key's quota | Only that anchor waits, by design. |
| The heartbeats' socket overflows | By arithmetic, Linux's default limit holds 550 datagrams, so one of each executor's up to that many. A late tick counts as 50 ms. |
| An executor's node reads no orders | Its vitals go on, in the uplink's own thread. |

### The API shared the leader's threads

Its handshakes, and the encoding of long answers, were tasks on the same runtime as the leader's loop and its sessions. With hundreds of those ready, followers heard nothing for 500 ms and took over.
The API now has a runtime of its own (`node/controller.rs`), so the kernel shares the cores. The last row above then had **no election** with pages of 5 and of 15, where it had 5 and 7. Users' worst waits were 3.3 and 1.8 s. That was a development build with all of the fix.
No test holds this, since it would have to assert a speed.

## An eviction that is right stays alone

Hosts that take most of a machine's time will still silence an executor for over 250 ms. With `--burst --paused 6`, six of 15 executors were each stopped for 370 ms, 4 s apart, while the leader had a quarter of a core. It was one run of a release build, with 10 anchors and 2,000 sleepers.
Four of the six were evicted, once each, and nobody else was. Users waited 75 ms at the median and 682 ms at worst. The first two pauses came before an election, which freed the leader from its quarter of a core, so **the four evictions were an unhindered leader's.**

**One eviction did set a fleet moving.** The executor joins again and is new for a minute, so every executor with a load over 0.25 began to give programs away. Those were meant for the newcomer, but went to any executor with 5% less load.
Among 300 uneven executors that allows thousands of moves, and each giver sorted all executors in every tick. One with room to spare now gives only to newcomers, and none sorts (`policies/load_sharing.rs`).
This was found by reading, and its test is `executors_with_room_to_spare_give_only_to_the_one_that_has_joined`. The time of a tick was not measured.

### On real machines

[The full load](../the-full-load.md) was then run with the fix and the default settings, and there was no storm. Apart from the machines that were cut off, nearly all evictions were of seven starved ones, and none spread.
But **those seven were filled again each time.** One lost an executor twelve times in six minutes, and its two executors were sent 759 programs. With one more machine, which was cut off later, they got 2,483 of 24,818 moves for load.
So an executor that is evicted for silence twice in ten minutes now gets no such moves for ten more (`an_executor_that_keeps_falling_silent_is_not_filled_again_and_again`). That came after the run.
It still gets starts and victims, and the slow evening out by counts.

**The other moves are not mended.** There were 65 a second, 278 executors gave, and the largest givers got back most of what they gave. We take it that the hosts kept changing which machine was near its limit.
Without rebalancing, turns waited for up to 11 s, so they were not all wasted.

## Why restores waited for logs

The second leader reported 22,933 restores that had waited 8 s for the journal. **Its nodes were sending about 35 times what was appended.**

| The median of 24 journal nodes | In, MB/s | Out | Busy |
|---|---|---|---|
| Before the storm | 9 | 2 | 44% |
| For most of it | 2 to 7 | 73 to 102 | 57 to 64% |
| At its end, when nothing ran | 1 | 100 | 58% |

Each entry comes in three times. Their disks read next to nothing, and 100 MB/s is about what these machines' tunnels carry. The rest is inferred: a victim whose standbys were evicted too replays from its stored checkpoint, which most did not have yet.
Its heir reads the whole of each log that it ran in, for one program's hundredth of it, and starts again if it is evicted itself. The metadata nodes also logged 900 failed handshakes in the 20 s after the election, which may explain some of the first half of the waits, but not the second.

Nothing was changed for this. It takes the loss of a program's owner and both standbys, many times over. An index of each log by program would remove it.

**Tests.** `a_leader_with_more_lists_than_it_can_read_evicts_only_an_executor_that_fails_and_as_quickly`, `an_executors_leftovers_do_not_wait_for_other_nodes_lists`, those of `lists.rs`, and `executors_of_several_racks_that_go_mute_in_turn_are_given_the_benefit_of_the_doubt`.

The first storm also showed that [a lender's broken connection was called corruption](a-lost-lender-was-called-corruption.md).

**On the fleet,** [the full load then ran with the default settings](../the-full-load-with-default-settings.md), and no eviction set another off.
