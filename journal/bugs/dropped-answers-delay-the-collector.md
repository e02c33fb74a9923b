# Dropped answers delayed JavaScript's collector

**Problem.** `fetch.rs` found 38 MB of memory after 6,000 requests and 42 MB after 9,000. It had passed at 0.3.0.

**How we knew.** We walked the allocator's blocks in the guest's memory after each collection. All but the collector's
1 MiB chunks stayed at 11.7 MB, so our first guess, a leak in the new bodies, was wrong. But the chunks kept coming, and the
collections grew rarer: 247, 570, 924, 1,296 and then 1,531 requests apart. That last is when 256 streams are open, so the host
was answering 503 until the collector ran. 0.3.0 did the same. Its chunks fitted in the holes that the build leaves, and ours no longer did.

**Cause.** `fetch` held each dropped answer, with its signal and closures, until the collection after which it could be closed.
Our reading, which the fix bears out: those few objects keep whole pages, and the next collection waits for 1.5 times the pages
kept. A longer wait drops more answers, which keep more pages.

**Fix.** Of an answer that is full, `fetch` keeps only the handle and a weak reference. The test's limits are unchanged.

| Single runs of the test's guest | Chunks | Memory in MB | Streams open at a collection |
|---|---|---|---|
| 0.3.0 | 10 | 33.9 throughout 63,000 requests | 256 |
| Before | 13 after 30,000 requests | 38.1 to 44.1 by then; in another run 42.0 from 35,000 to 126,000 | 256 |
| After | 7 from request 1,400 on, and 8 by 45,000 | 38.1 throughout 47,000 requests | about 65, at times 190 |

**What was left,** until [a later fix](dropped-answers-used-up-the-streams.md). A signal that outlives its answers still holds them, so dropping endless answers under one lifelong signal
behaves as before. And some collections free no answer, probably since looking at a weak reference during marking keeps its target:
two runs of some 47,000 requests reached 256 streams about five times in all. Cancelling a body closes it at once.
