# A page that was being left lost a `keepalive` request and a large message

**Found by** an independent review of the clients.

**How it showed.** In `pagehide`, a resuming `fetch` with `keepalive` and a message of 300 KB never arrived. Chromium's own classes wait for nothing there.

**Cause.** Each waited for something that such a page never sees: the request for its handshake, and the message for an `ack` after 256 KiB.

**Fix.** A page that is leaving hands all that it has to the browser at once.

- It says `leaving` first, and may then run 64 MiB ahead, which is as far as an anchor reads a standard WebSocket. `accepted` names that limit, since an anchor of 0.4.0 would refuse the excess and the goodbye with it.
- A `keepalive` request whose `open` has not left goes through the browser's own `fetch`. No anchor can have it, so it arrives once.

**What was rejected.** To give every `keepalive` request to the browser would stop them from resuming, and put them all under CORS. To repeat one whose `open` has left could deliver it twice.

**Tests.** `a_page_that_is_leaving_need_not_wait_for_acks`, the last case of `the_client_follows_the_protocol_over_scripted_sockets`, and the end of `the_client_gives_what_chromiums_own_classes_give`.

**Cost.** Those bytes count against the program's share of the anchor. Beyond the share the socket is not read, so it is pinged, or its end would never show. A request that is handed over goes only to the first URL.

**What failed.** Each request first listened for `pagehide` itself, and missed the event during which it was made. The test in Chromium showed that.

**What no client can mend.** Chromium sends only as much as it gets to before the page is gone. On a busy machine, a proxy counted 263 to 394 KB of messages of 0.9 and 3 MB from its own `WebSocket`, and 197 to 263 KB from ours, in three runs each.
With less load, ours delivered 900 KB.
