# A child sent two effects under its parent's key

**Found by** an independent review.

**How it showed.** A child copied its request's headers to two payments, as gateways do. Both had the `Idempotency-Key` of the parent's call, which neither program had chosen, so the server made only the first.

**Cause.** The anchor added the header to calls to children, as to any request. The child's effects then looked as if it had chosen that key.

**Fix.** A call to a child gets no such header. The child's host has the key from the stream's opening. One that the parent wrote stays.

**Not changed.** A program that another calls at its URL is a server like any other, and gets the header. To replace a forwarded key there was considered, and dropped: a gateway that passes it on to one server relies on it, since that call may come twice.

**Tests.** `a_child_gets_no_key_that_its_parent_has_not_written`.

**Cost.** A child that read the header for its own use must have its parent write one.

## A second attempt

An anchor can tell a key that Driftwood has made by its form. Two ways to tell the calls apart were worked through, and each makes a gateway pay twice where it now pays once.

| Way | What it breaks |
|---|---|
| Add a hash of the call's content to the key | A gateway's call that has a time or an id of its own gets a new key when its caller's request comes again. |
| Number the calls that carry the key, within one request | Calls that race get each other's numbers the second time, and a gateway's own retry gets a new one. |

Only the program knows whether two calls are one, and natively they would share the key too. `expected_failure_two_calls_that_forward_their_callers_key_do_not_share_it` shows it.

## A third attempt

The callee's host outlives every fault, so it could remember which contents have gone out under a key, and how often that key has arrived. A second content would get a key of its own only where it cannot be a repeat: the key has arrived once, and the first call has succeeded or is still awaited. We worked that through, and did not build it.

It mends the plain case, and then has no right answer when the caller's request comes again and a call has a new time in it. That call may be the first again or the second again, since both requests may be under way at once.

| It then gets | What follows |
|---|---|
| The caller's key | If the first call was a search and the second the payment, the payment is made twice. Today it is made once. |
| A refusal | An agent that forwards its headers to a model, whose server ignores keys, fails where it works today. |

A key that is derived from the method and the path needs no memory. But the review's two payments may well go to one path, and a gateway that puts a new id in its path would pay twice.
