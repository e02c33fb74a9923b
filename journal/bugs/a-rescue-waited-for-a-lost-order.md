# A rescue waited for four minutes for an order that had been lost

**Found by** an independent review of the record, in two storms.

**How it showed.** The leader's port for nodes dropped packets for 3 s as `fork` of a failed program was given. The command said nothing for 240 s. A second one took 0.1 s.

**Cause.** `Rescue` and `Locate` are sent once, and were waited for as long as their executor had *any* connection.

**Fix.** They are waited for only while it has the connection on which they went. The client then asks again.

**Test.** `a_rescue_whose_order_may_be_lost_with_a_connection_is_asked_for_again_at_once`.
