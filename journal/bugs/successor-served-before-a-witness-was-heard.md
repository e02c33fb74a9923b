# Under a new leader, a successor served before a witness was heard

**Found by** reading, in [the design](../witnesses.md). The model excused the case.

**How it showed.** In the model: a user is served, the leader changes, and a failover loses that user's records. The successor goes live with no question to the anchor that could contradict it. 0.3.0 asked every anchor.

**The cause.** A new leader took its list of witnesses for whole while anchors were still repeating theirs.

**The fix.** An anchor ends its repeats with an empty list. Until the leader has had that on the anchor's present connection, it names the anchor as a witness to every incarnation that has a predecessor. The model's excuse is gone.

**Not chosen.** Holding a failover until all anchors have finished, which takes 2 s for 1,000 programs. A new message, which would have waited for a format level: 0.4.0 ignores an empty list.

**Tests.** `no_order_of_steps_breaks_a_property`, `each_safeguard_is_needed` and `a_successor_is_told_of_an_anchor_until_that_has_named_all_its_programs_to_the_new_leader`.

**Cost.** A failover just after a change of leader attaches to every anchor, as in 0.3.0, and waits 250 ms if one has gone silent with the leader. Every failover and move attaches to anchors that still run 0.4.0. Neither was measured.
