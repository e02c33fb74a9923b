# Loopback is not a credential

2027-01-01

On loopback, `GET /v1/programs` needed no token, for the convenience of `curl`. It lists every program's URL, and a URL opens a
conversation. An independent review pointed that out. The same caller had a better way in, too: the control port of a cluster without
TLS gave the key behind every URL, and every secret, to whoever said that it was an anchor.

The API now always needs its token, which also retires the checks of `Host` and `Origin` that guarded the exception. For the ports between
nodes:

| | Verdict |
|---|---|
| Mutual TLS in every local cluster | Closes all ports, and [costs 9% of the CPU](mutual-tls.md#what-it-costs). It is there for the asking, as `up --tls`. |
| Ask the kernel which user is calling | Needs no key, but works on one machine only, and takes a socket lookup that the simulation and the tests cannot stand in for. |
| Send the token first | Whoever takes the port of a dead node is sent the token. |
| **Both ends prove a shared key when they connect** | Chosen. One round trip for each connection, and nothing for each byte. Other users cannot read or alter loopback traffic, so it needs no encryption. |

That closes every port of a cluster with embedded stores. It does not close BookKeeper's and ZooKeeper's, which cannot be taught
our handshake, so [those use mutual TLS](bugs/a-local-user-took-over-a-replicated-cluster.md).
