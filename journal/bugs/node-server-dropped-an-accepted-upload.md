# A `node:http` server dropped an upload that it had accepted

**Found by** an independent review of the clients.

**How it showed.** A handler that answered 202 and then read the body got 65 of 300 KB, and "aborted". Node.js reads it all.

**Cause.** The anchor ends a request's stream once its answer is whole. The server took that end for a user who had broken off, and dropped the unread bytes before it.

**Fix.** After the answer, an end is read in its turn.

**What was rejected.** Keeping the stream open at the anchor: its end already follows every byte, and is what makes a server close the connection.

**Test.** The `/accept` case of `typescript/departures.rs`.

**Cost.** The program needs a new build.
