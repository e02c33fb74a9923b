# Code that asks for TLS under a plain rule

**The problem.** A guest speaks plaintext, and the anchor adds TLS if the rule says so. The SDKs therefore made a library's TLS do nothing. Under a
`tcp://` or `http://` rule nobody encrypted, and an independent review read a password at the server, from Python and from Go's `net/http`. `fetch` did the same.

| Option | |
|---|---|
| Let the guest tell the anchor to add TLS | The manifest would no longer say what leaves the cluster, and Postgres asks in the middle of a connection. |
| Ask by socket | Python's `wrap_bio` and Go's wrapped connections have only the peer's address. |
| **Ask by address** | Chosen: `driftwood.encrypts` for modules, and `driftwood:host/egress` for components. |

The answer holds for a connection that is open already, because an upgrade that changes a rule's scheme breaks its connections. It follows from the
journaled rules, so it needs no record.

- **`fetch` and `wasi:http`** name their scheme to the host, so the host refuses. A module of level 1 is still let through, or its journal would not replay.
- **Go's `net/http`** fails, and names the rule. A connection that no anchor carries, such as one to `httptest.NewTLSServer`, now gets real TLS. It had been skipped there too.
- **A dialer of the program's own** could tunnel through a proxy with a `tls://` rule, and the request then went on from the proxy in the clear. An independent review found that by reading.
  The peer must now be the server that the URL names. Python refuses a connection that has already sent bytes, but Go's wrapped connections do not show that.
- **Go's `crypto/tls`** never sent anything in the clear: it does its own handshake. That works under `tcp://`, as Postgres needs, and fails under `http://`.
