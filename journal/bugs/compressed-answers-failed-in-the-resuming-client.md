# Compressed answers failed in the resuming client

**Found by** an independent review of [the decoder of brotli](browsers-fetch-failed-on-brotli.md).

| How it showed | Cause | Fix |
|---|---|---|
| In Chromium, an answer in brotli failed if the network was cut for a second. | The dictionary was fetched once, by the browser's own `fetch`. | It is asked for again for the connection's window, unless every anchor lacks it or the caller aborts. |
| An empty body with a `Content-Encoding` was a `TypeError`. | A decoder takes no input for input that is cut short. | No decoder is made before the first byte. |

Both are in `sdk/client/codings.js`.

**Rejected.** To load the dictionary with the client would cost every page 120 KB. A deadline for each try would fail a slow line, so a try ends only after 10 s without a byte.

**Tests.** `the_client_gives_what_chromiums_own_classes_give` and `the_client_gives_what_nodes_own_classes_give` have empty bodies in three codings and three framings. The second also plays the dictionary's failures.

**Cost.** Each page loads one more module. Where the platform lacks zstd, the error now comes from the body, and not from `fetch`.
