# `finished` resolved before a stream had written anything

2027-01-09. Found by an independent review of the clients, made by a model.

**How it showed.** The usual atomic save (stream to a descriptor, `await finished`, close, rename) left an empty file, and its 500 bytes landed in the next file that was opened.
A failed write counted as a success. `socket.end(5 MB)`, `finished` and `destroy` delivered half, with a clean end.

**Cause.** `readable-stream` 4.8 is a copy of the streams of Node.js 18. Where no `close` is to come, it takes a stream that is no longer writable for a finished one. Node.js has since added a check for pending writes.

**The neighbours.** What else has Node.js fixed? Its sources for 20 and 24 were compared with the package's, all but `readable.js` and `writable.js`, which have been rewritten around bit fields.
For those, 12,000 seeded scripts of up to seven calls ran on both, and each that differed was shrunk.

| Found by | In the package |
|---|---|
| The scripts | A `Duplex` that is destroyed, and so any socket, never calls back its buffered writes or its `end`. |
| The scripts | A typed array other than `Uint8Array` is refused. |
| Both | A `pipeline` into a stream that has closed succeeds and writes nothing. So does Node.js 20. |
| Reading | An aborted `pipeline` loses the reason, and an `AbortError` hides the real error. |
| Reading | `compose` and `Duplex.from` leave a part open when another fails, and a `Transform` that has ended its output calls back too early. These have no test. |

**Fix.** `sdk/js/build/node-streams.js` edits the package as it is bundled, and the build fails if a target has changed. Node.js 24 throws for a closed destination. We give that error to the callback, which is where a program that ran on 0.4.0 looks for it.
Taking the streams from the Node.js that runs the build was rejected: a module would depend on the author's machine.

Against Node.js 20, 1,840 scripts differed before, and 129 do now. About half are that new error. Nearly all others destroy or misuse a synchronous stream in the tick of its `end`, and differ in what the callback of `end` is told.

The tests are in `languages/typescript/platform/completions.js`. A program needs a new build.
