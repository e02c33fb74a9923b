# TypeScript's servers, and `node:http`

**The problem.** An independent review found three things with one root: HTTP messages read and wrote the connection themselves, and nothing owned it.

- `serve` looked at the connection only when a stream gave its next chunk. After 256 closed tabs, every user got a 503 for good.
- A socket's timeout never saw the bytes, so it cut a flowing stream: 8 events of 20 arrived.
- A response was a `Writable`, with other events, errors and fields than Node's. Fastify never returned from `listen`, and its WebSockets were never answered.

## Whose code

| Option | |
|---|---|
| `@frida/http`, which is Node's own code | Installed and read. It is from so old a release that it has no `signal` or `headersTimeout`. |
| The sources inside the builder's `node` | A module's behaviour would depend on the machine that built it, and Node's internals would need stand-ins. Not built. |
| A pinned `node` binary as their source | The same stand-ins, and a large download for each platform. Not built. |
| **`http-parser-js`, and messages of our own in Node's shape** | A server is a `net.Server`, and both ends use nothing but a socket's stream. |

That shape also gave a cheap test. `server.emit("connection", stream)` and `createConnection` work in both runtimes, so the two ends meet in memory, and Node.js is the oracle for every byte and event.
Of 265 lines, two differed at the first run.

- A body of 200 kB got a 400. The parser counts the last piece of one message towards the size of the next one's head. We ignore what it says once our message is whole.
- Hono gives an answer a length only if its body comes within so many microtasks. Ours comes later, and is chunked. The bytes are the same, so this was left.

Express 4 and 5, Fastify, Hono, and Koa with Socket.IO were also run by hand over real connections, beside Node.js: 10 MB each way, an early refusal, a form with a file, 300 users who leave, and `close`.
All agreed. `got` cannot be imported, since it needs `Intl` and the insides of a TLS socket.

A request costs 1.8 to 2.5 ms of CPU in `driftwood run`, against 2.4 to 2.6 before, which is within this machine's noise.

## When a user leaves

The connection is closed at once, and the handler is told afterwards, so a handler that never returns holds nothing.

The end of a connection comes behind its bytes. A new host event for it was considered, and would add to the checkpoint's format. It would not help with a large upload either, whose end waits behind
flow control at the anchor. So a socket that nobody reads is read up to 1 MiB ahead. Beyond that, `requestTimeout` applies, as in Node.js.

A user's socket has the address from `X-Forwarded-For`, which the anchor vouches for. `127.0.0.1` would have been simpler, but would open every route that is meant for `localhost` alone.

## Where it differs on purpose

- There is one request on each connection, so an answer says `Connection: close` unless its author says otherwise.
- The body of a `GET` or `DELETE` gets a length. Node.js sends it with none.
- An agent keeps no pool. At first it was ignored altogether, which [a review](review-of-typescript-and-go.md) mended. `http.request` with an `https:` URL or agent now throws, as in Node.js. It used to be sent in the clear to port 80.

**Tests.** `http.js` and `servers.js` in `web_apis_built_in_modules_contexts_and_exit_codes_are_as_in_node`, and `departures.rs`.
