# The client sent a `Request`'s stream again after a redirect

**Found by** reading, during [an earlier fix](corners-of-nodes-and-pythons-libraries.md).

**How it showed.** `fetch(new Request(url, { body: stream }))` followed a 307 with the same body, where the standard `fetch` fails.

**Cause.** Every `Request` gives its body as a stream, so we took it that nothing could tell what that was made from.

**Fix.** The standard refuses to make a `no-cors` request from one whose body is a true stream. The client tries that on a clone.

**Test.** The client's cases `streamInRequestRedirect` and `textInRequestRedirect`, which are compared with Node's `fetch`.
