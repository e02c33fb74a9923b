# Redials of the metadata store used up a machine's local ports

**How it showed.** Two tests could not listen on `127.0.0.1:0`, in two runs of two, with 12 tests at a time on 32 cores. Their suite had 28,222 local ports in use, which is all of them.

**Cause.** Under TLS, each dial of a metadata node goes through a tunnel on a new loopback port. A clean close keeps that port for a minute. Until there is a quorum, every node redials many times a second,
so one `up --replicated` took about 1,700 ports. With none left, no tunnel can be opened either.

**Fix.** The tunnel's near end closes with a reset, which frees its port at once. Linux still delivers what was written before it. The same suite now has about 10,400 ports in use at most.

**Test.** `a_tunnel_ends_with_a_reset_after_its_last_bytes`. No other test was changed.

**Cost.** Bytes that the client library had no room for yet are dropped when a server hangs up. It then sees a lost connection, as it would have a moment later.
So a large last answer can be lost, and its request is then retried. An independent review found two more effects. The library reports the loss as another kind of error, which callers treat alike.
And an abandoned session may dial its freed port for about 17 s, and so reach whatever has that port by then.
