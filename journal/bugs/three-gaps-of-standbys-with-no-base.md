# Three gaps of standbys with no base

**Found by** [an independent review](../review-of-smaller-drafts-and-seeding.md#what-was-found), and by the measurements of [the newest parts first](../newest-parts-first.md#measured).

## A move failed if the store had lost a layer that the owner had

There were three causes, and each was enough.

- **An executor with no duty to a program forgot its lenders at once,** since a holder drops the entry of such a program. So every move to a third executor began from the store's checkpoint, and replayed minutes of the log. A replica's preparation now holds a claim on the entry.
- **The store's error won the race** against a lender's answer. A restore that finds damage in the store now asks each holder once before it gives up.
- **The owner was no lender.** It now is, if no standby has a copy. It is not always one, because the source of a move is often overloaded, or about to be killed.

`a_program_moves_to_an_executor_that_holds_nothing_although_the_store_has_lost_its_layers` fails on the earlier build. The second cause has no test of its own.

## A drain returned while no standby had a base

A drained executor waited only until the programs that had left it were live. It now also waits while all of a program's standbys would need the store. One that has no room is not waited for.
So a drain on a busy fleet lasts as long as the first bases take, and so does the answer to SIGTERM, up to its 60 s. A new leader does not know which programs have left, and does not wait for them.

## A program's first whole standby waited behind others' second

Bases went in the order of asking. Now a feed is its program's *first* if all its standbys lack the base and it is the earliest of them. No other base takes a seat while a first one waits or sends.
Feeds look again four times a second, since a second loss makes firsts of feeds that are already in the queue.

A lower pace for second bases was not built. They would keep the seats and the connections' turns, and their slow pieces would use up the allowance that both share.

## Two tests that had been changed

An independent reader compared them with their earlier forms.

- `drafts_pass_other_programs_heaps` is as strict about drafts as the test that it replaced. But that one also held a program with no other standby to going first, and that half was dropped with the mechanism. It was a real loss, as [a full rack](../losing-a-full-rack-again.md) then showed. A test in `holder/tests/seeding.rs` holds it again for bases. For heaps that are not stored yet, it is still missing.
- `a_long_sleeper_has_no_holder_pins_no_log_and_outlives_every_node` only gained spare room on its executors. It needs that now that `status` is not green while the store may have a sleeper's only copy. Every assertion is unchanged.

## Since then

[A new leader's drain waits too](a-drain-returned-early-under-a-new-leader.md), and [first heaps are in order again](first-heaps-waited-behind-second-ones.md).
