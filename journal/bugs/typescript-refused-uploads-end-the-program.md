# Three refused uploads ended a TypeScript program

2027-01-09. Found by an independent review.

**How it showed.** A handler answered 413 to anything over 1 MB. Three users each sent 55 MB, and the program failed at its limit of 256 MiB.

**Cause.** `serve` read and copied the whole body before it called the handler.

**Fix.** The handler is called at the head, and the body is a stream that reads 1 MiB ahead. That reading ahead is also how the program sees its user leave.

Three things worked before by accident, and are kept on purpose:

- A handler may answer 202 and read afterwards. The connection stays until the body has been read. A body of under 1 MiB waits for its handler for ever. A longer one fails with the reason if it has no reader, or if its reader takes nothing for 30 s.
  Without that limit, a handler that read part of a body and refused the rest would keep the connection for good, since the user's leaving comes behind the unread bytes. For the same reason it is dropped after five unread minutes before the answer, as in Node.js.
- One user could not end a program that calls `request.json()`, since `serve` hung up at 64 MiB. The limit is now on reading a body whole, and gives a 413. A stream has none.
- A handler never saw half a body. Now the stream fails with the reason of `request.signal`, which is not logged as the program's error.

**Test.** `uploads.rs` has each of these but the two waits. It sends only the head of a long request, so the old code never answers.

**Cost.** Every request with a body makes a stream. A program needs a new build.
