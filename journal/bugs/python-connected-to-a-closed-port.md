# Python connected to a closed port

2027-01-09. Found by an independent review of the guests, made by a model.

**How it showed.** `connect` succeeded whether or not anything listened, so a check of a port always said yes. The first read then raised `ConnectionResetError`.

**Cause.** No anchor said when a connection was made, so the host answered at once.

**Fix.** An anchor now acknowledges offset 0 once it has connected, and again on each new link until the program has written. Older hosts ignore that.
From format level 3 on, a host whose guest waits journals it as `Dialled`. Python's `connect` asks for the wait, and lets other threads run meanwhile.

| It does not wait | Because |
|---|---|
| In a module that was built before | Its `connect` would hold up all its threads. |
| In new code on trial | That has no anchor, so code that connects as it starts could never be upgraded to. |
| Under a `tls://` rule | The anchor's handshake may depend on the program's first bytes. |
| Under an `http://` or `https://` rule | There is no connection until there is a request. |
| In Go | The host waits only in `wasi:sockets`, which only a component can import. |

**What failed.** At first a `connect` that does not block never finished unless the program polled the socket, since only then does the C library ask the host. Another independent test found it.
Now a later `connect`, `send`, `recv` or `getpeername` polls for it (`case_a_connect_finishes_without_a_poll`).

**A refused socket could not connect again,** and said `ENOTSUP`, since a socket of WASI gets one attempt. Now `connect` puts a new one in its place, with the same descriptor, options and address
(`case_a_socket_that_was_refused_connects_again`). Where Linux would first answer one call with `ECONNABORTED`, this tries anew, or repeats the refusal.

**JavaScript** was first thought to need a new call of the host, because its engine cannot wait for a pollable. But a timer can be tied to any handle, also one of `wasi:sockets`. So `node:net` now connects through that interface (`tcp.js`),
and holds writes back until the outcome, as Node.js does. The tests are in `typescript/dials.rs`. Its sockets take a few more host calls each, and one more for each write, which was not measured.

**Go and `tls://` have no fix in the libraries.** There the host journals nothing when a connection is made, so to the guest that looks like one which is still being tried. Waiting a while for a refusal would only guess, and delay every sound connection.
Go needs a way to ask for the wait in `connect` of WASI 0.1, and TLS needs the anchor to confirm before its handshake. `known-issues/corners_differ_from_native.py` shows both.

**Tests.** `connect_waits_through_a_failover_but_not_on_trial_or_at_level_2`, and a case of `differential/connections.py`, which compares four ways to connect with CPython.

**Cost.** A `connect` under a `tcp://` rule takes a round trip to the server and one more record. Every raw connection has one more frame. A program needs a new build.
