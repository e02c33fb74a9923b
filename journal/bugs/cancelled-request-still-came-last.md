# A cancelled request still came last, held later ones up for good, or was lost

**Found by** independent reviews of [the second fix](cancelled-request-overtaken.md). That fix had caused the second and third, and left the last open.

| How it showed | Cause | Fix |
|---|---|---|
| A closed `PUT` of 2 MiB or more began to arrive after a later one had its 200, with no fault. | It counted as closed only once its end had reached the anchor. | It counts from the program's `Stop`, which does not wait behind the bytes. |
| With no controller, one closed request to a child stopped all later calls to it. | Its one try was a wait for a controller. | A request is waited for only by those that it could undo (`Reach`). A `PUT` of a child that is known to run undoes none. |
| Calls to children that were written, and closed 50 ms later, were dropped if the leader paused for 3 s. | The clock took them for cancelled. | A first attempt at a child is never dropped for its close. That wait is Driftwood's own, and the order no longer needs the guess. |
| The host kept a closed request for an anchor that it could not reach, and sent it when the link healed. | Only effects that were still awaited were taken from such an anchor. | Before the guest sees an answer, the host calls off its earlier closed requests to that server which other anchors have yet to take. It journals that as a reset, so no format changes. |

**What would not do.** To call a closed request off once it had held another up for a second was built ("Keep resuming users through an outage, and expired tickets out"). It would lose requests in a pause of the leader.
The rest were reasoned through. To drop the clock for servers too sends a request that was given up while its server was down, which natively never leaves. To call closed requests off whenever the route changes loses notifications with no fault, since the route follows the newest user.
To do it whenever an anchor is away loses a program's last request in any blip.

**Tests.** `a_request_does_not_overtake_a_closed_one_that_is_still_on_its_way_to_the_anchor`, `a_closed_request_to_a_child_outlasts_an_outage_and_holds_up_only_what_it_could_undo`,
`a_closed_request_is_called_off_once_a_later_one_is_answered_through_another_anchor`.

**Cost, and what is left.** Calls behind a closed `DELETE` of their child wait for a controller. In the last case a request that was written and closed is dropped, where it used to come late.
One that has already left for an anchor which then stalls has [an entry of its own](cancelled-request-waited-in-a-stalled-anchor.md).

**The last row's fix was undone.** Another review showed that it dropped large closed requests with no fault: 25 of 40 at 5 MB, where a program had users at two anchors. The host cannot tell an anchor that
is still taking a request from one that is out of reach, and it took all children of an app for one server. Losing a request is worse than its coming late, so that case is open again.
Its test now says the opposite, as `a_closed_request_is_not_dropped_because_a_later_one_is_answered_through_another_anchor`.

**A random order.** Requests that waited behind a closed one were woken by tokio's `watch`, in any order. `a_seed_repeats_itself_byte_for_byte_on_any_thread` caught it in seed 1011, which had two outcomes, each half the time.
The logs first differed after 20 s, and the bytes on the wire showed two effects changing places. They now use `driftwood_net::watch`.
