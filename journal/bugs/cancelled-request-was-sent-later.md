# A cancelled request was sent seconds later

**Found by** an independent review of the clients.

**How it showed.** A server refused connections for 3.5 s. A program gave up a `PUT` after 1 s, and made another, which got its 200. Then the first arrived, and undid it.

**Cause.** The anchor repeats a failed dial eight times, and stopped only if the stream was cut. A guest's close is no cut.

**Fix.** `until_cancelled` in `anchor/src/egress/effect.rs`. A request that the guest has closed gets no second dial, and none as a later attempt. Its first dial ends after 0.82 s,
which is before TCP would repeat a SYN to a server that has come back.

**What would not do.** Stopping at every close loses requests. A guest's `connect` and `write` succeed at once, so a program that writes a request and closes takes it for sent, as it natively is.
So a request that is closed within 20 ms keeps its whole first dial. Driftwood's own cancellation of an answer is always closed, and keeps all eight.

**Test.** `a_request_that_is_cancelled_while_its_server_is_down_is_never_sent`.

**Cost, and what is left.** A request that nobody waits for no longer outlasts its server's restart. If an anchor stalls, it gets a request and its close together, and sends it:
as on any network, a cancelled request may still be under way. [A second fix](cancelled-request-overtaken.md) keeps later requests behind it.
