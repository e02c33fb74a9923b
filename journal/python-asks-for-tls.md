# When Python asks for TLS

## The problem

`ssl` was a stand-in that did nothing, since the anchor encrypts. Under a `tcp://` rule, code that asked for TLS sent its password in the clear, with no error.
The stand-in also had only the names that our tests had needed, so `import redis` failed for want of `VerifyFlags`.

## Stand in for `_ssl`, not for `ssl`

Adding the missing names would have lasted until the next library. CPython's own `ssl.py` now runs, on a stand-in for its native half. So its public names
are those of CPython 3.14 by construction, and `wrap_socket` gives a real `SSLSocket`.

## Which connection is it?

The host says whether an address's rule encrypts. A socket knows its address. But asyncio, AnyIO and so httpx and aiohttp do TLS in memory buffers, and tell `ssl` only a host name.

| Option | Why not |
|---|---|
| Go by the host name | It has no port, one host can have both kinds of rule, and the name need not be the one that was dialled. |
| Patch asyncio and AnyIO | Every other library would still leak. |
| Mark the bytes that leave the buffer, and check them in `send` | Any copy loses the mark, and the error comes after the handshake has succeeded. |
| **Make a handshake** | Chosen. |

The handshake writes a random hello and waits, as a real one does. The library passes it to its socket, which sends nothing and makes a reply readable. If the hello goes
anywhere else, no such reply comes, and no data is ever written. So it fails closed, and the error comes where natively a bad certificate's would.

**An encrypting rule is not enough.** After `CONNECT` to a proxy under `tls://`, the anchor's TLS ends at the proxy, and the rest of the way would be in the clear. So a handshake on a connection
that has already sent something is refused too.

## What was tried

Under `http://` and `tcp://`: urllib, requests, httpx (blocking and not), aiohttp, Tornado, websockets (both), smtplib, aiosmtplib, redis and pg8000 all raised, and the servers saw
only what precedes TLS natively, such as `STARTTLS`. The HTTP and WebSocket clients and `SMTP_SSL` worked under `https://` or `tls://`. Trio cannot be imported, for want of `ctypes`.

The check costs one more Python frame in each `send` and `recv`. A server's side of TLS is still accepted and does nothing, since how users reach a program is the operator's choice.
