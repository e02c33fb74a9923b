# A distant command starved beside nearer ones

**Found by** an independent review of the operator's tools. It came with the stamps that make a command run once.

**How it showed.** An operator 100 ms from the controller ran `stop` while a backend sent twenty refused `start`s a second for that name, and had no answer in 40 s. So it was for `cp` beside other copies.

**Cause.** A try needs a stamp from after the last try at its target, and a new stamp is a round trip old when it comes back.

**Fix.** The leader remembers whom it has turned away, and turns away any command that came over a second later until that one is through (`cluster/teams/turns.rs`). This only adds refusals, so no late try gains anything.

**Rejected.** Not counting refused tries would let an abandoned `start` run after a `stop` that had found nothing. Accepting a stamp that is only a little old would narrow the first bug, and not end it.
A strict queue would leave the target idle while each caller in turn pauses between tries.

**Cost.** A distant command waits about a second. A caller that gives up can hold others off for two more. Calls with no stamp are never held back, so a steady stream of those can still starve one that has.

**Tests.** `a_distant_caller_gets_its_turn_though_a_near_one_comes_within_each_round_trip`, `a_caller_that_keeps_its_stale_stamp_neither_gets_in_nor_keeps_others_out`.

[A later fix](calls-with-no-stamp-starved-a-command.md) has calls with no stamp take turns too.
