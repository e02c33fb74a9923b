# An anchor that stopped in good order failed calls to children

**Found by** an independent review of the clients, in a storm of faults.

**How it showed.** After `SIGTERM` of one of two anchors, 36 of 50 calls to a child got a 503. After `kill -9` none did.

**Cause.** A call was admitted as a user is, and a draining anchor refuses users. Executors are not told of a `SIGTERM`, and go on sending effects there.

**Fix.** `Switchboard::connect` admits it for as long as any other effect is. At the deadline it is cut as if the anchor had died, and its next attempt takes it over.

**What would not do.** Cutting the call at once, so that it goes elsewhere, leaves one under `retry = "never"` in doubt, and uses up its attempts if there is no other anchor.

**Test.** `a_draining_anchor_takes_a_parents_call_until_the_deadline`.

**Cost.** Such an anchor may take until its deadline to stop.
