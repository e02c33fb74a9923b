# A layer that stayed unavailable kept other layers from being repaired

**How it showed.** An independent review asked an executor to audit two layers. The store could not read the older, and lacked the newer, of which the executor had a good copy.
It was not written back. Store nodes answer so for good about a layer that they have given up on, such as one of a fallback, which a standby does not keep.

**Cause.** An audit ends at its first failure, so that an executor which is cut off does not hold the next one up. It always went in the same order.

**Fix.** It begins with the objects that are on its disk.

**What is left.** It still reads nothing after its first failure. So a layer that it has and the store cannot read, without having given it up, holds up the repair of those after it.

**Test.** `a_layer_that_stays_unavailable_keeps_no_later_one_from_being_repaired`.

**Cost.** None.
