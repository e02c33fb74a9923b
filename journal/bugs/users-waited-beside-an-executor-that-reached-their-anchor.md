# Users waited for ever, though a sound executor reached their anchor

**Found by** an independent review of the leaders.

**How it showed.** Each half of the executors lost the other half's anchor. Programs stayed where their users could not reach them, or were even moved there, and `start` was refused.

**Cause.** An executor that lacked an anchor was `CutOff` unless most lacked *that* anchor, so all were, and none could be a destination. A destination also had to reach every anchor that the owner did.

**Fix.** Executors are emptied for lack of an anchor only while at least half reach all anchors. Otherwise a program moves only when an anchor waits for it. It prefers an executor that
loses it no anchor. If there is none, it goes anyway, once it has been ten seconds where it is.

**What was rejected.** Letting stranded programs go to a `CutOff` executor. Evacuation would take them straight off again, and `start` would still be refused.

**Test.** `where_no_executor_reaches_both_anchors_a_program_goes_where_its_users_wait`.

**Cost.** A program with users on both sides goes to and fro, and each side waits for ten to fifteen seconds at a time. Before, one side never waited and the other always did.
