# A socket never connected again, and `serve` mislabelled answers

2027-01-09. Found by an independent review of the clients, made by a model.

| How it showed | The cause | The fix |
|---|---|---|
| `socket.connect()` after `close` fired no event | The stream stayed destroyed. | `connect` revives it, as Node's does. What the old connection still reports is ignored. |
| `destroy()` went on to send all of 30 MB | Closing a connection first sends what waits. | A client's socket keeps 2 MiB of that. Dropping all would lose what Linux would have taken into its buffers, and delivered. |
| `serve` passed on an answer of `fetch` as gzip, though that was decoded | The header stays, as the standard says. | `serve` leaves it out for a body that `fetch` has decoded. |
| A user with HTTP/1.0 got chunks | `serve` never looked at the version. | The answer goes with its length, unless it is a live stream (below). |

The test is `a_typescript_program_opens_websockets_takes_uploads_and_sees_users_leave`. A program needs a new build.

**The first fix had a bug,** which an independent test of it found. It ended an answer in HTTP/1.0 with the connection, so a user took 4 bytes of a broken download for all 1,000.
Now no body is ended by the close alone. For HTTP/1.0, `serve` holds it for up to a second, 64 MiB or 16,384 pieces. One that ends by then goes with its length, and one that fails becomes a 500.
Any other goes in chunks, as in 0.4.0. So a live stream begins a second later there, and a client that knows no chunks still finds their sizes in it.
A reset would be the whole cure, but the host has no call for one. Passing on the declared length would not do: many answers have none, and it is stale once a handler has changed the body. Holding without a limit would stall live streams.
The same test found that `clone()` lost the mark of a decoded body, which both copies now keep. The test above has cases for both.
[The anchor has since taken this over](users-of-http-1-0-got-chunks.md).
