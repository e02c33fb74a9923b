# The resuming client for browsers and Node

2027-01-08. `sdk/client` speaks [the resuming protocol](../sdk/client/PROTOCOL.md). It was written from that page alone, without reading the anchor's side, and its
three tests passed against real anchors at the first try. That is some evidence that the page is enough for a client in another language.

## Decisions

**Node gets a socket of its own.** The package may have no dependencies, and Node 20 has no `WebSocket`. The client needs RFC 6455's frames anyway, for what it carries, so
the outer socket is 50 more lines on `node:http`. It is used on Node 22 too, so that there is one path. It also sees the handshake's status, which a browser hides: a wrong URL
fails at once in Node, and only after ten seconds in a page.

**Anchors serve it to pages.** The other ways were a copy in each project, which goes stale while the protocol moves, and a bundler, which a Go or Python author does not have.
A page at a path URL is sandboxed, so the files allow every origin. The pages fall back on the browser's own `WebSocket`, because the same agents also run natively.

**A page learns of other anchors from its fragment.** A program is never told its URLs, so it cannot put them in its page. Behind a load balancer one URL is enough. Having the anchor name its peers
in `accepted` would be handier, and was not built: it would show every user addresses that an operator may have meant to keep behind the balancer.

**Waits grow as sockets keep failing,** up to four times. Chromium holds back a page's new WebSockets by up to 5 s after many have failed, which a fixed 3 s for the handshake might never outlast.
That is from memory of its source, and was not measured. Silence is counted from the ping and not from the last message, since a hidden page's timers fire up to a minute late.

**Reading confirms.** `fetch` confirms only while its stream has room, so a page that stops reading holds the program back, as TCP would.

**The templates send a newcomer one `history` message.** Sending old `text` and `done` messages again would have made a script that reads until `done` take an old answer for its own.

## Not shown

The tests take the network away with a proxy that goes silent. They have run only in Chromium and Node 20.
