# A path that lost large packets stalled users for as long as it lasted

**How it showed.** With a wrong MTU between an executor and an anchor, a user waited without end under a green status. With one between the leader and the executors,
a failover never finished, and the leader kept its lease.

**Cause.** The connection timed out at its first large message, and was dialled again at once. A greeting is small, so each new connection passed for a recovery.

**Fix.** Both ends of a link, and of a node's control connection, pad their first message to 10,000 bytes, which is more than a jumbo frame. A connection thus counts only
once it has carried large packets each way, and such a path is a path that is cut. All that follows from a cut follows: programs move, the leader resigns, and `status` says why.

We did not count breaks instead. A link that breaks often may still carry everything, as it does while an anchor is replaced, and would move programs for nothing.

**Tests.** `padding_lengthens_one_message_and_changes_none`, and in the simulation `a_path_that_passes_only_small_packets_is_worked_around_like_one_that_is_cut`.
With real processes, [`programs_leave_a_link_that_loses_large_packets.py`](../../known-issues/fixed/programs_leave_a_link_that_loses_large_packets.py) and
[`leader_that_loses_large_packets_makes_way.py`](../../known-issues/fixed/leader_that_loses_large_packets_makes_way.py).

**Cost.** 20 KB for each new connection. Small messages no longer trickle through such a path, so an anchor that has a wrong MTU to every other node is treated
like one that is cut off from them all. The padding is spaces after a message, which every build ignores, so no format changes.
