# A child sent two effects under its parent's key

**Found by** an independent review.

**How it showed.** A child copied its request's headers to two payments, as gateways do. Both had the `Idempotency-Key` of the parent's call, which neither program had chosen, so the server made only the first.

**Cause.** The anchor added the header to calls to children, as to any request. The child's effects then looked as if it had chosen that key.

**Fix.** A call to a child gets no such header. The child's host has the key from the stream's opening. One that the parent wrote stays.

**Not changed.** A program that another calls at its URL is a server like any other, and gets the header. To replace a forwarded key there was considered, and dropped: a gateway that passes it on to one server relies on it, since that call may come twice.

**Tests.** `a_child_gets_no_key_that_its_parent_has_not_written`.

**Cost.** A child that read the header for its own use must have its parent write one.
