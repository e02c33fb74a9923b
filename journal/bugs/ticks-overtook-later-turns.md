# What Node.js does in a later turn came among JavaScript's ticks

2027-01-09. Found by an independent test of the guests, made by a model. [Node's order of ticks](ticks-ran-among-promises.md) brought it out.

**How it showed.** A loop that awaited each `message` of a compressed `ws` got the first of three, and hung. So did code that awaited a socket's `end` and then its `close`.
A gunzip failed, or gave all its lines, before the code that awaited it could listen.

**Cause.** Node.js gives this work to another thread, or to a later phase of its loop. Here it ended at once or in a tick. While ticks ran among promises, the awaiting code mostly came first by luck.

**Fix.** These now end in a later task: zlib's streams and callbacks, a socket's `close`, `crypto.subtle`, the callbacks of `node:crypto` and `dns.lookup`, and `fs.cp`.
Writes that have queued up at a zlib stream share one task, or a file of short lines would take a task for each. A `flush` keeps its place among them.

**Weighed and not built.** `_writev` would batch too, but libraries override `_transform` and expect one buffer. Sharing the task with writes that its own callbacks make would bring back the bug in `ws`.

**Tests.** Two probes of `platform/completions.js`, whose names end in "after every tick".

**Cost.** One more task for each such call and each socket. Not measured. A program needs a new build.
