# The client gave up an accepted upload while its socket was sound

**Found by** an independent review of the fix in [resuming-users-last-input-was-lost.md](resuming-users-last-input-was-lost.md).

**How it showed.** A program answered 202, and began to read 15 s later, with a window of 10 s. It got 256 KiB of 1 MB, and its user saw no error.

**Cause.** A closing connection stopped one window after its last `ack`. But a program that does not read, or whose journal is down, acknowledges nothing.

**Fix.** That timer ends a connection only once all its input and its goodbye have gone to a living socket. Until then it lasts as an open one does.

**What was rejected.** With no timer at all, a program that never reads a small body would keep its user's process from exiting.

**Test.** "an upload that has had its answer waits for as long as its socket lives", in `the_client_follows_the_protocol_over_scripted_sockets`.

**Cost.** A Node process stays while its program neither reads a large upload nor closes.
