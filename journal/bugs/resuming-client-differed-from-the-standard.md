# The resuming client differed silently from the standard classes

**Found by** an independent review of the clients.

**How it showed.** Code that awaited each message got one of five. Behind a proxy that drops `Upgrade`, a POST that never arrived got a 200. A Cyrillic file name made `fetch` throw. Data from an iframe was sent as text.
`<base>`, `integrity`, `Accept-Language` and `Cache-Control` were ignored, brotli was passed on raw, and the close event was no `CloseEvent`.

**Cause.** The client had been tested against what its author expected, and never against the classes that it stands for.

**Fix.** Each event has a task of its own. A handshake's status is an answer only if it refuses a request that never left. Headers travel as Latin-1. The rest follow the standards.

**What was rejected or failed.** Chromium 156 gives a script no brotli decoder, so there such an answer is now an error, and the client never asks for one. Timers for the tasks: a hidden page gets one a second.

**Tests.** `the_client_gives_what_chromiums_own_classes_give` and `the_client_gives_what_nodes_own_classes_give` run one list of cases through both.

**Cost.** A client of one's own that took `head`'s values for UTF-8 must now read them as bytes.
