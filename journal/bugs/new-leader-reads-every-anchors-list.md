# A new leader failed nobody over until it had read every anchor's list of all programs

**How it showed.** An independent review froze the leader and a rack together. Users waited 13 s with 40 anchors, 60 executors and 10,000 sleepers, and 23 s with
40,000. The time grew with anchors × executors × programs, which at 300 executors and 100 anchors comes to minutes.

**Cause.** Three things met.

1. An anchor that connects names every program that it knows, to learn which have ended meanwhile. That went through the code for programs that peers wait for.
2. That code also relays each list through every executor, while the anchor lacks a leader or any executor lacks a link. After the loss of a rack, both hold.
3. The leader ticks only once its inbox is empty, so that a backlog does not look like silence. Verdicts are given in ticks.

## The fix

- The list of all programs is a report of its own, `Known`. It is never relayed, and does not count as users waiting. An anchor sends one page of 4,096 at once, and
  one more each half second, so neither its lock nor its own vitals wait for the whole list.
- All anchors' lists wait in a second queue, which the leader reads one list at a time, and only when no tick, report or API call waits. A relayed list is dropped if that queue is full,
  since it is repeated twice a second.
- A relayed list is no longer a sign of its executor's life. It may be read late, and would then put off the verdict on one that has died. The second queue made this necessary.

The first takes the ids that a new leader reads in the case below from 22 million to 400,000, by arithmetic. The second bounds the harm of whatever is still relayed: that is
the programs whose peers wait, once for each executor. The two were not timed apart.

## Measured

60 executors, 40 anchors, 10,000 sleepers and the replicated stores, all on four cores of a machine whose load average was 140 to 220. The leader and four executors were frozen together.
The figure is the longest wait of any sampled user of the lost rack. The versions ran in turn.

| | Runs |
|---|---|
| 0.3.0, a release build | 7.7, 10.1 and 7.3 s |
| With the fix, a debug build | 4.8, 4.9 and 4.9 s |

With 45 executors, 20 anchors and 8,000 programs, 0.3.0 took 5.2 s, so that size does not show the bug. The review measured 4.7 s with one anchor. That is mostly the lease, and the time for which a new
leader doubts a silent node, and this fix does not touch it. No larger cluster was run.

## Not chosen

- **Tick on time, whatever waits.** Vitals would queue behind the lists, and executors without UDP would be evicted for the leader's own backlog.
- **Relay through only a few executors.** Any one may be the only executor that the leader hears. The lists that use three at a time are a known issue for just that reason.

## What it costs, and what is left

An anchor that missed the end of a program now hears of it up to a second later for each 8,000 programs that it knows. A program whose peers wait is still asked about at once.

A new leader still loads every record before it leads, and still reads one status for each program before it ticks.

**Tests** count messages, and no time: `a_new_leader_hears_of_each_sleeper_once_and_executors_relay_none`,
`no_number_of_lists_comes_before_a_tick_or_holds_up_an_executors_own_reports`, `a_list_that_an_executor_relayed_before_it_fell_silent_does_not_put_off_its_eviction`.
