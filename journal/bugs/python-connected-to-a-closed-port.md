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

**What failed.** At first a `connect` that does not block never finished unless the program polled the socket, since only then does the C library ask the host. Another independent test found it.
Now a later `connect`, `send`, `recv` or `getpeername` polls for it (`case_a_connect_finishes_without_a_poll`).

**A refused socket could not connect again,** and said `ENOTSUP`, since a socket of WASI gets one attempt. Now `connect` puts a new one in its place, with the same descriptor, options and address
(`case_a_socket_that_was_refused_connects_again`). Where Linux would first answer one call with `ECONNABORTED`, this tries anew, or repeats the refusal.

**JavaScript** was first thought to need a new call of the host, because its engine cannot wait for a pollable. But a timer can be tied to any handle, also one of `wasi:sockets`. So `node:net` now connects through that interface (`tcp.js`),
and holds writes back until the outcome, as Node.js does. The tests are in `typescript/dials.rs`. Its sockets take a few more host calls each, and one more for each write, which was not measured.

**Go** got it for 0.5.0, through two new imports of WASI 0.1's host: `driftwood.dial`, which is `connect` with the wait, and `dialled`, which gives the outcome. Such a socket polls as writable once there is one, so Go's own poller and deadlines do the rest.
`connect` is unchanged, since stored programs replay through it. The test is `stock_go_dials_listens_and_looks_up_names_and_says_what_is_not_granted`. It had relied on a dial to `db.invalid` succeeding, and now has the dialer's `Control` show that a rule grants it.

**`tls://` has no fix.** The anchor waits 100 ms for the program's first bytes, to name their protocol in its handshake. A program that waited for the anchor would pay that for every connection, and sometimes a second handshake.
Waiting a while for a refusal would only guess. That was wrong: [only the handshake needs those bytes](a-closed-port-looked-open-under-tls.md).

**Tests.** `connect_waits_through_a_failover_but_not_on_trial_or_at_level_2`, and a case of `differential/connections.py`, which compares four ways to connect with CPython.

**Cost.** A `connect` under a `tcp://` rule takes a round trip to the server and one more record. Every raw connection has one more frame. A program needs a new build.
