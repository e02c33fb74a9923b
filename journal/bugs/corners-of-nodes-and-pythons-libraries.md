# Corners of Node's and Python's libraries

**Found by** independent reviews.

| How it showed | Cause | Fix |
|---|---|---|
| `process.env.DRY_RUN = true` stayed a boolean. | `env` was a plain object. | It is a proxy that makes text. The engine clones no proxy, so `structuredClone` is given a copy. |
| `2024-03-05t10:00:00z` and `March 2024` were invalid dates. | The engine's grammar is narrower than V8's. | Text that it refuses is spelt anew and tried again. |
| zlib's `flush` ignored its kind. | It was always `Z_SYNC_FLUSH`. | It has the kind that is given, or `Z_FULL_FLUSH`. |
| Inflating did not end at bytes that follow the data, and counted them in `bytesWritten`. | The codec did not say what it had left. | It does, and the output ends there. |
| A closed `readline` kept its listeners. | Nothing removed them. | `close` does. |
| `Readable.toWeb` merged chunks. | It read through the iterator, which takes all that is buffered. | It listens for `data`. |
| The client's `fetch` sent a streamed body again after a redirect. | It holds every body as bytes. | It throws, as the standard one does. A stream inside a `Request` [needed a second fix](a-requests-stream-was-sent-again.md). |
| The bare `_socket.socket.shutdown(1)` shut the wrong half. | Only its subclass translated the numbers. | The translation is in the class itself. |

**Tests.** `platform/corners.js` is compared with Node.js, `case_shutdown_takes_the_numbers_of_linux` with CPython, and the client's case `streamedRedirect` with Node's `fetch`.

**Cost.** A program needs a new build.

## What is left

These were not tried again, for want of time. `known-issues/corners_differ_from_native.py` shows them.

- `RegExp.$1`, an `eval` under another name, and the order of U+FCF2 [differ from Node's](../unicode-in-typescript.md#what-is-left).
- SQLite [loses a `'floor'`](corners-of-dates-and-of-os.md) that does not come straight after `'localtime'`.
- A standard stream as `dir_fd` gives `EINVAL` for `ENOTDIR`.
