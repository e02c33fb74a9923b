# The client differed from the standard one in five small ways

**Found by** independent reviews of the client against Node's `fetch`, the Fetch Standard and RFC 6455.

| How it showed | Fix |
|---|---|
| `deflate` without zlib's header could not be read. | The first byte chooses the format. |
| A request had no `Accept`. | The default is `*/*`. |
| A clone had no `url`, since that was set on one object. | `clone` sets it again. |
| `redirected` was false after a redirect to another origin. | It is true. |
| A close with a code that no frame may carry, such as 1005 or 1006, was clean. | It is an error, with 1006. |

**Tests.** The cases `bareDeflate`, `accept` and `clone` in `browser/cases.mjs`, the redirect in `client.mjs`, and "a close is clean only with a code that a frame may carry".
