# A layer that stayed unavailable kept other layers from being repaired

**How it showed.** An independent review asked an executor to audit two layers. The store could not read the older, and lacked the newer, of which the executor had a good copy.
It was not written back. Store nodes answer so for good about a layer that they have given up on, such as one of a fallback, which a standby does not keep.

**Cause.** An audit ends at its first failure, so that an executor which is cut off does not hold the next one up. It always went in the same order.

**Fix.** It begins with the objects that are on its disk. That was not enough if the store could not read one of those, so the leader also names another object first in each round.

**Tests.** `a_layer_that_stays_unavailable_keeps_no_later_one_from_being_repaired` and `a_layer_that_nobody_can_read_keeps_no_later_one_from_being_repaired`.

**Cost.** None.
