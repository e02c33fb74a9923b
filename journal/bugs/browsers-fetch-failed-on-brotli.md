# In a browser, the resuming `fetch` failed on brotli

**Found by** an independent review of the clients. [The first fix](resuming-client-differed-from-the-standard.md) had only made it an error.

**Cause.** Chromium decodes brotli for its own `fetch`, and offers scripts no decoder. The client asks for no compression, but a program may send a file that is stored compressed.

**Fix.** `sdk/client/brotli.js` decodes it as it arrives, where the platform cannot. The format's dictionary of 120 KB comes from an anchor, and only for an answer that refers to it. The anchor has it from the `brotli-decompressor` crate.

| Rejected | Why |
|---|---|
| A decoder from npm | Anchors serve the client's files as they are, so building one would need npm, or a copy in the repository. |
| The anchor decodes | Offsets count the program's bytes, and the next anchor lacks the decoder's window. |
| The anchor echoes the bytes, for the browser to decode | It must hold whole bodies for strangers, and nothing streams. |
| The browser asks again | The program would get the request twice. |

**Tests.** `the_client_gives_what_chromiums_own_classes_give`. `the_client_gives_what_nodes_own_classes_give` also compares the decoder with Node's, on five inputs in five settings, and on damage to each byte of a stream.

**Cost.** Each page loads one more module, and the decoder is ours to keep. An answer that needs the dictionary still fails if all of the client's anchors run 0.4.0.
