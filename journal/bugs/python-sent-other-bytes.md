# Python sent other bytes than it was given

## How we knew

An independent review downloaded a 4 MiB file from aiohttp's `FileResponse`. Five times of five it had status 200, the right length and wrong bytes.

## The kind

WASI has no `sendfile` and no `sendmsg`, and our sockets take less at once than Linux's. So CPython runs fallbacks that hardly anybody runs natively. Reading them all found three bugs:

| | |
|---|---|
| A transport keeps a view of what it cannot send at once. | `_sendfile_fallback` fills the same buffer again. So does any code that reuses a `bytearray`, which natively gets away with it until the kernel's buffer is full. |
| `_write_send` pops a buffer, and forgets it on `BlockingIOError`. | `writelines` calls it without asking whether the socket is full, so **bytes vanish**: of 4,194,304 written without a `drain`, 2,801,664 arrived. Linux uses `_write_sendmsg`, which is right. |
| The fallbacks for `sendfile` do not seek for offset 0. | A file that has just been written is sent as empty. |

## Options

Copying inside `_sendfile_fallback` would have mended the one download. Instead a transport copies whatever is mutable, as it did before Python 3.12, which costs
nothing for `bytes`. Sockets got a `sendmsg`, so that asyncio takes the path that Linux takes. Datagram and pipe transports copy already,
and `sock_sendall` returns only when it is done.

## A full `/tmp` was `EIO`, and then `EPIPE` for ever

We first suspected the host, and expected to need a new interface level. But the host answers as WASI says. wasi-libc throws a stream's error away, says `EIO`, and keeps
the closed stream, so even after space was freed the file could not be written. Wrapping `FileIO.write` in Python would have missed SQLite and extensions, and slowed every write.
So the build patches the C library's `write`: after `EIO` on a file it drops the stream, and tries `pwrite`, which reports the true error. Modules that were built earlier are untouched, and replay as before.
