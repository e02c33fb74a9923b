# A write overtook those that waited for a stream to open

2027-01-09. Found by an independent review of the clients, made by a model.

**How it showed.** In TypeScript, rows that were piped to a file at its `open` came before a header that had been written earlier. `unzipper` 0.10 swapped a file's first two pieces, with no error.

**Cause.** `readable-stream` marks a stream as constructed, and empties its buffer only a tick later. A write in between went straight through.

**Fix.** The build edits the package to do both at once.

**Test.** A probe in `platform/completions.js` writes in each of the first ticks, and is compared with Node.js.

**Cost.** A program needs a new build.
