# Naming the protocol under a `tls://` rule

## The problem

gRPC over `tls://` failed with "connection reset by peer". grpc-go, like most HTTP/2 servers, refuses a client whose handshake does not
name `h2`. The anchor makes that handshake before the program has said anything, and the program believes that it speaks plaintext.

## Options

| | Why not |
|---|---|
| `alpn = ["h2"]` on the rule | It does not work by default, and one host may serve both versions of HTTP. |
| Always offer `h2` and `http/1.1` | The server picks `h2`, and a program that speaks HTTP/1.1 or a WebSocket breaks. |
| Wait for the program's first bytes | IMAP, SMTP and MySQL wait for the server, so they would hang. |
| Wait a while, and then offer nothing | A failover between `connect` and the first write would break gRPC. The outcome would rest on a clock. |
| Offer nothing, and dial again if the program turns out to speak HTTP/2 | A gRPC server hangs up at once, and that looks like any server that hangs up. |
| **Go by the first bytes, and offer `h2` for a silent program** | Chosen. |

For a silent program the server settles it. If it ignores the offer, the connection serves any protocol. If it refuses with
`no_application_protocol`, the anchor dials again with none. If it agrees, it is an HTTP server, so the program will speak, and the anchor waits for that
with no timeout. The exception is a proxy that agrees to `h2` for whatever is behind it: a greeting that is no SETTINGS frame gives that away.

No byte passes either way until it is settled, so dialling again is invisible to the program, and a handover simply begins anew.

grpc-go's health check, against a real gRPC server behind `tls://`, failed at 0.3.0 with "error reading server preface", and now says `SERVING`. PostgreSQL was tried only with a mock.

[A review](review-of-layers-disks-anchors-and-python.md) has since added `postgresql` to the guess, and passes on whatever such a proxy does.

## What it costs

The anchor waits up to 100 ms for the first bytes before it guesses, so a protocol in which the server speaks first begins that much later.
A wrong guess costs one more handshake. PostgreSQL 17's direct TLS demands `postgresql`, and its startup message is as easy to tell, so it is in the table too.
