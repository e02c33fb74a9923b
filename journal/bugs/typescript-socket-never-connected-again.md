# A socket never connected again, and `serve` mislabelled answers

2027-01-09. Found by an independent review of the clients, made by a model.

| How it showed | The cause | The fix |
|---|---|---|
| `socket.connect()` after `close` fired no event | The stream stayed destroyed. | `connect` revives it, as Node's does. What the old connection still reports is ignored. |
| `destroy()` went on to send all of 30 MB | Closing a connection first sends what waits. | A client's socket keeps 2 MiB of that. Dropping all would lose what Linux would have taken into its buffers, and delivered. |
| `serve` passed on an answer of `fetch` as gzip, though that was decoded | The header stays, as the standard says. | `serve` leaves it out for a body that `fetch` has decoded. |
| A user with HTTP/1.0 got chunks | `serve` never looked at the version. | The answer ends with the connection. |

The test is `a_typescript_program_opens_websockets_takes_uploads_and_sees_users_leave`. A program needs a new build.
