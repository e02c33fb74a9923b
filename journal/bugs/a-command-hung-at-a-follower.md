# A command hung at a follower that had lost the leader

**Found by** an independent review of the leaders.

**How it showed.** Only the link between two controllers was dead. Commands that picked the follower never returned, and `status` there said that no controller led.

**Cause.** The follower waited on a pooled connection with no limit. The client watched only the follower's health.

**Fix.** The client's way of watching a call is now the transport's, so the follower uses it too. It gives up after 3.5 s of silence, and the client goes on to the next controller. A late copy of the
abandoned try is refused by its stamp. `status` asks all controllers before it says that none leads.

**Test.** `a_call_that_reaches_a_follower_which_is_cut_off_from_the_leader_goes_on_to_that`.

**Cost.** A follower polls the leader's `/healthz` twice a second for each call that takes longer than that.
