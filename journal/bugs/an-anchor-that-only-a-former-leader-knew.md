# Nobody dialled an anchor that only a former leader knew

**Found by** seed 4109009675 of the simulation, at a1e74b83.

**How it showed.** Users of a restarted anchor waited for as long as it was cut off from the leader.

**The cause.** The anchor restarted while the metadata was out. The leader admitted it, so it began to take users, but that was never saved. The next leader, which it did not reach, had never heard of it, and so no executor dialled it.

**The fix.** Executors are told of an anchor as soon as it is admitted, though they still dial it only once that is saved. If a later leader's list lacks it, they name it to that leader, which does what the first could not save.
An executor's word may be old. So it names the boot that the anchor replaced, and the leader ends no other. Otherwise an executor that had been cut off could have a later, living boot declared dead.

| Not built | |
|---|---|
| Admitting an anchor only once that is saved | One that restarts could take no users for a whole outage of the metadata, which is far more common than this. |
| Having followers tell the leader | They may all have restarted, as they do in the scenario. |
| A 503 from an anchor that nobody has dialled | Its users can be served. |

**Test.** `users_are_served_at_an_anchor_whose_joining_was_never_saved`. Six of its 8 seeds showed the bug.

**Cost.** One more message to each executor when an anchor joins.
