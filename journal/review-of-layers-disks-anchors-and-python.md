# An independent review of layers, full disks, anchors and Python

2027-01-08. It read [level 2's layers and cipher](layer-format-2.md), who gives way on a shared disk, the anchor's [ALPN](alpn-for-raw-tls.md),
[pongs](bugs/peers-gave-up-in-a-stall-or-a-drain.md) and [cookies](bugs/anchor-changed-what-cookies-and-redirects-mean.md), and Python's [TLS](python-asks-for-tls.md)
and [time zones](python-time-zones.md).

## What broke

| What happened | Why | Now |
|---|---|---|
| With the store's nodes full, a new leader never deleted anything, so `rm` could not make room. | It must write a generation before it deletes, and a full node took no object. Each of the two rules was sound alone. | A generation is empty, so it has no entries, and full nodes count as holders of an empty object. |
| A standby with no room for a base downloaded it for every checkpoint, and threw it away. | It remembered how many bytes had not fitted, but not which layers. A full disk makes that common. | It skips a layer that it has checked and that still does not fit. |
| A program that waited for a greeting hung, when a proxy had agreed to `h2` and then hung up. | The anchor took that for a tired HTTP server, and waited for the program to speak. | The hang-up is passed on, unless the server has spoken HTTP/2. |
| Behind such a proxy, the server's first greeting was dropped and it was dialled again. | The first connection was taken for a wrong guess, though it worked. A server that hands out something with each connection would lose it. | That connection is kept. Only one on which the server has said nothing, or HTTP/2's settings, is ever replaced. |
| PostgreSQL 18 refused a program that took over 100 ms to send its first message. | The guess named only `h2`. So an outcome did rest on a clock, and any stall would show it. | The guess names `postgresql` too. |
| It also refused a driver that first asks for TLS, as pg8000 does by default. | That request was not among the openings. | It is. The server declines, since it has TLS already, and the driver goes on. |
| boto3 could make no `https://` call, as at 0.3.0. | urllib3 checks the name itself for it, and there was no certificate. | A socket's `getpeercert()` has the name, if that is the one that was dialled. |
| After a socket was detached in the middle of a handshake and closed, the next with its descriptor read the handshake's reply. | Only closing or collecting the object dropped the reply. | Detaching does too. |

Offering `h2`, then `postgresql`, then nothing would have needed no change to the TLS crate. But a mail server that refuses both would have seen two failed
handshakes for every connection, and such servers ban for that.

## What held

- **Layers.** I looked for a sound chain whose sum is wrong, and found none. A tracker's sums change only with its copies, except when a rebase or a failed scan drops those, and
  both then take every page. Two layers with one id have the same pages, so it does not matter who merged them. Pages of level 1 count as zero in every merge. My best guess, lines over a page
  of zeros that a base leaves out, is ruled out in the shadow. The test against a plain vector passed 1,500 random sequences.
- **The cipher,** by reading. The trailer's version separates the two levels' keys, and no cut leaves a short last segment with its tag.
- **The helper in `trouble.rs`** damages the same block as before, and no assertion changed.
- **Last copies,** by reading. None is dropped until the store's has just been read.
- **Cookies, redirects and refusals,** by reading. Every temporary refusal is a 5xx, so none stops an `EventSource`.
- **Python's TLS.** requests, urllib, urllib3, httplib2, httpx, Tornado, 20 threads, handshakes cancelled at each of 14 turns of the loop, and a greeting that arrives before the handshake.
- **`mktime`,** against glibc, around the changes of 28 values of `TZ`, with Dublin's negative saving, Apia's lost day and Lord Howe's half hour. It differs in times that happen twice or never, where
  glibc's answer can depend on its previous call.

## What is left

- SQLite, over 12,624 chains of modifiers: `'unixepoch'` or `'auto'` after `'localtime'` gives a date where natively it is NULL, `'floor'` after it is lost, and `'subsec'` survives `'utc'`.
  Outside 1970 to 2037 we use the zone's real rules, where SQLite borrows another year's.
- `TZ=posix/Europe/Berlin` is UTC, and a rule for saving all year is an hour off glibc's around New Year.
- These are from reading, and were not run:
  - Copies give way only 2 GiB above the store's line, or a 32nd of a small disk. A checkpoint larger than that can be refused while copies remain.
  - On a full disk, a layer whose stored copy is corrupt is read again every second until it is repaired.
  - A program that waits for a greeting from a server that has answered the guess in HTTP/2 waits until its own timeout.
  - A request that is pipelined before a WebSocket's turns the anchor's pongs off, which leaves 0.3.0's behaviour. I know of no client that does it.
