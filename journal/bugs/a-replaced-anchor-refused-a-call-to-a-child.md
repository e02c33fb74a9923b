# A replaced anchor refused a call to a child

2027-01-10

**How it showed.** In seed 5 of `OverloadOfRequests`, once that had quotas, a child had request 29 and never 28. The anchor's log said "only in a cluster can programs have children".

**Cause.** An anchor took itself for a standalone one until it had made its uplink. A successor's effects go on as soon as it has taken over, which is before that. A call that had to ask for its child in that moment got a 501, and the parent had closed the request.

**Fix.** An anchor is in a cluster unless it has been told to serve alone. The call waits for the leader.

**Test.** Only that seed reached it, and a seed takes another course after any change.
