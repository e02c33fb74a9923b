# Libraries did not know `fetch`'s errors, and bodies were not streams of bytes

2027-01-09. Found by an independent review.

**How it showed.** `p-retry` did not retry an answer that broke off. `getReader({ mode: "byob" })` threw on every body.

**Cause.** Libraries take a `TypeError` for a mistake in the code, unless it has the very words of some platform. And our streams were of the ordinary type.

**Fix.** A failure of the network is "fetch failed" before the head and "terminated" after it, with a `cause` that has our words and Node's code. What a rule or a limit refuses keeps our words in the message, since another try would not help.

Answers, decoded answers, requests, Blobs and iterables all give streams of bytes. Such a stream counts its queue in bytes, but a [dropped answer](dropped-answers-used-up-the-streams.md) is noticed only once its queue is full,
which a trickle of tokens would take long to do. So its mark is 0, and `fetch.js` counts four pieces by itself.

**Test.** "fetch fails in Node's words" and "a reader with its own buffer", in `streamed-bodies.js`.

**Cost.** Code that looks for our old words in `message` must look in `cause`.
