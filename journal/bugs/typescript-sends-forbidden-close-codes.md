# A WebSocket sent close codes that are forbidden

2027-01-09. Found by an independent review.

**How it showed.** A relay passed its model's 1006 on to its user, whose library failed the connection as a protocol error.

**Cause.** `close` checked no code. Nor was a peer's code checked before it was echoed, or a client's list of protocols.

**Fix.** A client has the standard's codes, 1000 and 3000 to 4999. We did not hold a socket of `serve` to those, since a server needs 1008 and 1011, and programs send them today. It has all that RFC 6455 lets a frame carry, as in `ws`.
A peer's forbidden code is answered with 1002.

**Test.** `close_only_with_codes_that_may_be_sent`, in the TypeScript tests of the network.

**Cost.** A client's `close(1001)` now throws, as in Node.js.
