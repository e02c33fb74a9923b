# A `node:http` handler that flushed its whole answer lost the upload

2027-01-09. Found by an independent review of the clients, made by a model.

**How it showed.** A handler flushed a 202 with `Content-Length: 0`, read the body slowly, and then called `end`. It got 65,536 of 300,000 bytes, and "aborted".

**Cause.** The anchor ends a connection once the answer is whole. [The earlier fix](node-server-dropped-an-accepted-upload.md) told that from a user's departure by whether `end` had been called, which is not what the anchor goes by.

**Fix.** An answer counts the bytes that it still owes, and a request with a body is spared once it owes none. A later `end` still emits `finish`.
A request with no body is not spared: a handler that answers `HEAD` with an endless stream stops only when it is told that the user has left.

The answer's `close` may come before its `end`, as it does in Node.js with a client that closes once it has its answer.

The test is the case `flush` in `languages/typescript/departures.rs`. A program needs a new build.
