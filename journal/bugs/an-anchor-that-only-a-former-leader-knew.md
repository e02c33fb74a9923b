# Nobody dials an anchor that only a former leader knew

**Open.** Found by seed 4109009675 of the simulation, at a1e74b83.

**How it showed.** Users of a restarted anchor waited for as long as it was cut off from the leader.

**The cause.** The anchor restarted while the metadata was out. The leader admitted it, so it began to take users, but that was never saved. The next leader, which it did not reach, had never heard of it, and so no executor dialled it.
An anchor with no links [fails its health check](cut-off-anchor-says-ok.md), and keeps its users waiting.

**Why it is open.** No fix has been built. Two were weighed:

- Admitting an anchor only once that is saved. One that restarts could then take no users for a whole outage of the metadata, which is far more common than this.
- Having followers or executors tell the leader of such an anchor. That needs a new message.

**Test.** `expected_failure_users_are_served_at_an_anchor_whose_joining_was_never_saved`. Six of its 8 seeds show it.
