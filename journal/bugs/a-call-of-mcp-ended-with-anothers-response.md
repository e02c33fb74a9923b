# A resumed call of MCP ended with the response to another

**Found by** [an independent review](../review-of-whole-answers.md#what-is-left), and open since.

**How it showed.** Asked for the rest of one call, a server replayed another call's response. The stream ended cleanly, and the program's library went on waiting for its own.

**Cause.** Any object with `result` or `error` was the last word. A program does not keep its request's body, so no later attempt knew the call's id.

**Fix.** The first attempt puts a digest of the JSON-RPC id in the cursor. A resumed stream that brings a response with another id has strayed, and the answer ends in an error. Numbers are compared by value, since a server may write `1` as `1.0`. A response whose id is null, as an error's may be, still ends the call.

**Test.** `a_call_does_not_end_with_the_response_to_another`, which was expected to fail.

**Cost.** The request's body is parsed once, and the label has 18 more bytes. A call that 0.5.0 began has no digest, and ends as it did.

**What is left.** A response of over 4 MiB is passed on as it comes, and is checked only if its id is in its first 4 KiB.
