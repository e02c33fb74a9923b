# Who may share a connection to a server

2027-01-01

## The problem

Anchors kept idle connections by target alone. An independent review had one program send a `GET` whose body was the
head of a `POST /notes`. Python's stock server, like many, answers a `GET` without reading its body, and so took that
head for the next request. Another app's request then arrived on the connection and became the note: API key, prompt
and all. The same trick gave one program another's answer, and chose a `Host` that the rule did not allow.

We had checked that each request is framed in only one way. These all were. We had assumed that a server which
understands the framing also reads what it frames.

## Options

These were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| Never reuse | TCP and TLS 1.3 put two round trips before every model call's first token. |
| Pool by app, or by credentials | Programs of one app serve different users, and one may be hostile. |
| Pool by program, and no more | A program can swallow its own next request, and so read the key that it must never see. |
| Also close after any body | Every model call has one. |
| Also refuse a `GET` with a body | Elasticsearch wants those, and a `POST` handler can leave its body unread too. |
| **Pool by program, and isolate a request whose body could pass for another** | |

## What we built

- **A connection belongs to one program.** It keeps 16 idle ones at most, for 50 s, and an anchor keeps 8,192 in all, dropping
  the oldest. These are choices, not measurements: 50 s is just under the minute after which common load balancers close.
- **An isolated request has a new connection and says `Connection: close`,** so the server reads nothing after it. Merely not
  reusing the connection would still let a whole request with another `Host` through. Isolated are: a body with a line that ends
  like a request line; a `GET`, `HEAD`, `DELETE` or `OPTIONS` with any body; and any unusual method, since an unread `TRAC`
  before a method named `E` spells `TRACE`. JSON escapes its line breaks, so a prompt that quotes HTTP is not isolated.
- **A connection is dropped after a body was answered with 300 or more,** as that is when servers skip one.
- **Bodies leave with one plain `Content-Length`.** The anchor has the whole request anyway. A server that knows no chunks would
  leave all of them unread, and trailers could carry a second `Host`.
- **TLS sessions are not resumed.** rustls's cache is by server name, so it too was shared. A cache for each program would save
  a certificate check, but no round trip under TLS 1.3.
- **Disguises are refused or removed:** `TRACK`, and `TRACE` in a method override; `X-Forwarded-Host` and its kin; and
  `Content_Length` or `X_Api_Key`, which CGI takes for the real ones. A rule can still set `X-Forwarded-Host` itself.

## What is left

A server that answers a `POST` with 200 and leaves its body unread will see garbage before that program's next request, and refuse
it, as it would with any client. A server that echoes headers gives the key away: searching answers for it would miss any
encoding. A target such as `//other/x` is passed on, since it is a valid path that object stores sign.
