# A cancelled request could still undo a later one

**Found by** an independent review of [the first fix](cancelled-request-was-sent-later.md).

**How it showed.** A server dropped SYNs for 2.4 s. A program gave up a `PUT` and made another, which got its 200. Then the first arrived. It took a pause of the anchors or of the journal, or a timeout of 10 ms.

**Cause.** The anchor told "given up" from "written and closed" by its own clock. Whatever delayed a request brought it and its close together, and it then kept its whole first dial.
Requests to children were never cancelled.

**Fix.** The order no longer rests on that guess. `anchor/src/egress/unsent.rs`: before a request gets a connection, it waits for its program's closed requests to the same server, or the same child, that have none yet,
until they are answered or dropped. That is the order that a blocking `connect` would give. The clock now decides only whether a closed request is sent first or not at all, and does so for children too.

**What would not do.** These were reasoned through, not built.

- To end every first dial after 0.8 s loses a written and closed request to one lost SYN, and within that time a request on an idle connection still overtakes it.
- To drop a closed request when a later one is sent loses a notification that any other call follows.
- The host cannot say whether the guest waited: some libraries read from every connection at once.

**Test.** `a_request_does_not_overtake_a_closed_one_that_has_no_connection_yet`. No test shows it for children.

**Cost, and what is left.** A request just behind a written and closed one waits for that one's dial and upload, and up to 1 s for its answer.
A request that had a connection when the next one came may still be under way, as on any network. Anchors do not know of each other's requests, so the order holds only while a program keeps its anchor.
