# An independent review of the fixes to TypeScript and Go

One program with 115 probes ran in Node.js 20 and in Driftwood, and the outputs were compared. A second used real agents against a proxy on loopback.
A third, in Go, spun in other ways than the tests do.

## What broke

| Seen | Cause | Now |
|---|---|---|
| **A goroutine that looped over `sync.Pool` stopped all others for good.** | A goroutine may not be preempted inside a pool, so the runtime tried again 4,096 steps later. Steps are exact, so the loop was at such a place again, every time. Natively the clock's jitter prevents this. | The distance comes from a generator in the program's memory, so it varies and still replays. |
| **A Go program with 48 MB of live pointers and large garbage trapped at 1 GiB.** | A collection ended, but late: one went from 111 to 581 MB, with a goal of 130. Native Go on one core does the same (168 to 2,058 MB), but gives memory back and has no limit. | A goroutine that allocates a quarter past the goal waits for the collection. See below. |
| **An agent, such as one for a proxy, was passed by in silence.** | The client called none of its methods. | It calls `addRequest`, `createSocket` and `createConnection` as Node.js does, and heeds a new `globalAgent`. `agentkeepalive` and `http-proxy-agent` give Node's results under `http`, axios and `node-fetch`. `https-proxy-agent` 5 and 7 fail, since a socket cannot be switched to TLS. |
| `Transfer-Encoding: gzip, chunked` gave a server an empty body, and a client the chunks' framing. Two lengths, `Content-Length : 1` and a head of 100 kB were accepted. | The parser skips lines that it cannot read, and checks its limit only between pieces. | Each is refused. No second request could have been smuggled, since a connection has one. |
| A file that was open could not be read once its two hard links had been removed with `rm`. | `rm` never lowered the count of links. | It does. `rename` into a directory that a symbolic link names failed too, and works. |
| A stranger's RSA key of any size, with any exponent, was used. | No limits. | OpenSSL's: 16,384 bits, and an exponent of 64 bits above 3,072. |
| A timer's `nextTick` ran after its promises. | It was a microtask. | It runs first. |
| With `TZ`, the getters of the first and last `Date` gave `NaN`, and `Date.parse` could pass the last. | The shifted date was out of range. | As in Node.js. |

| 2 GB of garbage beside those pointers, in three variants | Memory in MB | CPU in s |
|---|---|---|
| As it was, 9 runs | 501 to 2,051 | 0.7 to 2.2 |
| Dropping a goroutine's credit with the collector every 4 MB, 9 runs. Our guess was that it earned too much near the end; that was wrong, or not all. | 271 to 1,429 | 1.5 to 2.8 |
| **Waiting for the collection,** 12 runs | 262 to 344 | 2.1 to 2.9 |

The CPU leaves out runs that compiled the module. It rises because a smaller heap is collected more often, as `GOGC` asks. A program that stays near its goal never waits.

Under `node:net`, a user who left behind more than 1 MiB of unread bytes kept their connection for ever. That was known from reading. Their leaving cannot be seen without reading all that they sent,
and to read without bound is no cure. So such a socket fails after five minutes in which nothing was read, which is the time that `node:http` allows.

Calling agents had a trap. Those for proxies guess from Node's own stack whether TLS is wanted, and here would guess no, and send the password in the clear. They are now told, and an `https:` request
refuses an agent's socket that is not encrypted.

## What held

- RSA, with eight keys of 512 to 2,049 bits and exponents from 3 to 2^32 - 1: 107 true, altered and forged signatures each, under three paddings, and ten ciphertexts. Nothing was accepted that Node.js refuses.
  We are stricter in one way: a PSS signature or a ciphertext that has lost its leading zero is refused. It stays our own code, since a package in JavaScript would be on `BigInt` or worse, and no more constant in time. The manual states the limit.
- Files outside `/tmp` and relative paths work. The manifest's `files` were never visible to `node:fs`. 0.3.0's manual already gave `/tmp` 32 MiB, though TypeScript did not enforce it.
- Parsing and setting dates around the transitions of eight zones.
- Redirects of all five kinds drop `Authorization`, `Cookie` and `Proxy-Authorization` at another origin. One to `https://` under a plain rule fails.
- Go: `https://` under a plain rule fails directly, after a redirect, with HTTP/2, through a tunnel of the program's own and by a mapped address. With `Proxy` it does its own handshake. Over twenty other kinds of spinning gave way.

## What is left

- Outside timers, a tick is still a microtask. The engine does not say when its microtasks have ended.
- A check for a feature by a computed name, `hasOwnProperty` or `Object.keys` still sees the stub, which then throws.
- A `TZ` in POSIX's form, such as `JST-9`, throws. Setters and `toString` are wrong within a day of the ends of time, and the engine reads `10:00 3-Nov-2024` as another date than Node.js does.
- `fetch` follows a redirect to a URL with a password in it, without the password. Node.js refuses.
- From reading only: if a Go program tunnels through a proxy in its own `DialContext`, and the proxy's rule is `tls://`, `net/http` takes that for the request's TLS. The request is then in the clear beyond the proxy.
