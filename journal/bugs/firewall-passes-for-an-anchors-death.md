# A firewall passed for an anchor's death

**How it showed.** For 10 s, an anchor's machine answered the controllers and executors with resets. It was declared dead after 5, and its users were reset.

**The cause.** A dead process and a rejecting firewall look the same on every connection that carries packets: it is reset, and the next is refused. The anchor's own
connections and reports are no help, since the firewall rejects those too.

**The fix.** They differ on a connection that carries nothing. A firewall only answers packets, while the kernel closes a dead process's connections unasked. So each executor keeps
an idle connection to each anchor, its lifeline (`executor/src/lifeline.rs`), and reports it while its link is down. Refusals prove no death while any executor's lifeline is open, and the anchor gets the 31 s
of one that is silent. Executors hold them, and not the leader, so that a firewall around the leader's rack does not fool the next. Each is replaced once a minute, before a NAT forgets it.

**Tests.** `refusals_prove_no_death_to_this_leader_or_the_next_while_a_lifeline_is_open`, `it_stays_open_and_silent_while_the_port_refuses_and_ends_with_the_process` and
`a_lifeline_to_this_boot_is_held_in_silence_until_it_is_old_or_the_anchor_dies`. With real processes behind nftables,
[`firewall_that_refuses_connections_resets_no_user.py`](../../known-issues/fixed/firewall_that_refuses_connections_resets_no_user.py).

**The cost.** A second connection for each pair of executor and anchor, a new message, and a new field in vitals. An anchor that is killed while some executor is cut off from it, or whose machine
comes back from a power cut without it, is waited for like a silent one.

**What cannot be told apart.** Something that forges a close on every executor's idle connection, and then refuses new ones, sends just the packets that a dead process's kernel does.

**Executors that have restarted since.** They have no lifeline, and an independent review of the leaders showed that the anchor was then declared dead after 5 s all the same. The lack of a lifeline now counts only
if some executor had joined before the anchor left the leader. A new leader cannot know that, and takes all whom it inherits for such: otherwise an anchor that dies with the leader's rack would be waited
for during 31 s. `refusals_prove_no_death_if_every_executor_has_joined_since_they_began` is the test. The cost is that an anchor which is killed with all executors, and does not come back with them, gets those 31 s.
