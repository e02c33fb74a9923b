# A Node script that had its answer waited until the program had read its request

**Found by** reading, as the cost of [an earlier fix](accepted-upload-was-given-up.md).

**How it showed.** A program answers 202 and reads the body later. The script stayed until then, or for the whole window. With Node's own `fetch` it exits at once.

**Cause.** The client stays until its goodbye is confirmed. The host acknowledged only what the guest had read, since acknowledgements also bound what an anchor may send.

**Fix.** Nothing can follow a goodbye, so there is nothing to bound. The host acknowledges it, with all before it, as soon as it is journaled. That is an ordinary `Ack` which only the live recorder sends, so no format or replay changes.

**What was rejected.** To let the process exit with its goodbye unconfirmed loses the body if the anchor then dies during a failover.

**Test.** `a_goodbye_is_acknowledged_before_the_guest_has_read_up_to_it_and_the_input_then_needs_no_anchor`.

**What is left.** A body of over 256 KiB still waits for its reader, as a standard one does once the sockets' buffers are full. If that `Ack` is lost with a link, the script waits as before.
