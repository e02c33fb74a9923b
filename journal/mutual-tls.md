# Mutual TLS, through four TLS libraries

Whoever can reach ZooKeeper or a bookie can read every conversation, and whoever can reach a control
port can call itself an anchor and be sent the secrets. So every link needs both ends proved. The
trouble is that the ends are rustls, Netty with BoringSSL, the JDK and Go.

## One authority, one file per machine

A machine gets `ca.pem`, and a `node.pem` that holds its key and its certificate. All four libraries
read that as it is, so there are no keystores and no passwords.

At first certificates carried no role, since ZooKeeper would need access lists to make one mean anything.
But the key most likely to be stolen is an anchor's, and an anchor needs no store. So a certificate for that
role alone is marked as good for servers only. Netty, the JDK and Go all refuse such a client without being
told to, and our own ports make an exception. Roles themselves are names under `.invalid`, which rustls can
check with no parser of ours; a certificate with none has them all, so the old ones still work.

Revocation lists would have had to be taught to three servers that are not ours. All of them already read a
file of several authorities, so a key is revoked by replacing the authority. Successive authorities have
different names, because ZooKeeper files the ones that it trusts by name.

The API is the one port that does not demand a certificate. An operator's would be signed by the same
authority, and so would open ZooKeeper too; and a browser could not show the dashboard without one.
It asks for the token instead.

## What each store needed

| | The obstacle | What we do |
|---|---|---|
| BookKeeper | TLS starts only if the client asks, in version 3 of a protocol of which we speak version 2. An earlier prototype found that `tlsClientAuthentication` alone still serves plaintext. | Send that one message as fifteen fixed bytes. `BookieAuthZFactory` answers everything else with "unauthorised". |
| ZooKeeper | The client library's TLS feature would link aws-lc beside ring, and it takes no stream of ours. | It dials a loopback port that takes one connection, from this process only, and we carry that over TLS. |
| Our launcher for it | Waiting nodes tell each other how far their disks got, on ZooKeeper's port. A forged answer could let an old disk vote. | The same `Network` as every other link. |
| S3 | The gateway can show a certificate, but not ask for one. `object_store` has no setting for a client's. | The gateway listens on a Unix socket behind our own listener, and `object_store` is handed an HTTP client. |

The tunnel and the S3 listener each copy every byte once more. Neither is on an event's path.

## What went wrong

- **Bookies refused every member.** We had put the role in the certificate as `OU=driftwood-node`.
  BookKeeper wants `OU=0:driftwood-node`, and says only that there is no role.
- **A write is not a send.** rustls accepts bytes for which the socket has no room. Our channel then
  reported nothing queued, and loops that flush only when something is queued would have left an order
  lying until the next heartbeat. We found this by reading, and a test now holds it.
- **The bound on strangers was not one.** The lobby aborted its oldest greeting and accepted again at
  once, but an aborted task keeps its socket until it has run. With a limit of 1,024, a crowd of 3,000
  made a controller hold 1,285 descriptors. The anchors' test, on one thread in virtual time, could
  not see that. The lobby now waits for the evicted to leave.

## The cluster's own ports

Refusing loopback and private addresses is the usual defence, but a model server on the same machine
or network is the usual case here. So an anchor is given a list of ports, resolves a rule's name once,
compares, and dials the addresses that it compared. On one machine, `localhost`, `0.0.0.0`,
`2130706433` and `::ffff:127.0.0.1` all count as the same host.

The list was first a flag, and an operator could forget a port. Now each node announces its own to the
leader, which adds the stores', saves the list, and puts it in an anchor's settings. An anchor admits no
executor before its first settings, so it is never unguarded. The ports are not part of a node's `Hello`,
because a controller compares that with the stored one, and an older controller would have stored it short.

We followed the deployment guide by hand in thirteen network namespaces, each with a second address that no name
leads to. The anchor refused all ten of the cluster's ports that we tried, eight of them by that second address.

## What it costs

About 19 µs of CPU per event, or 9%, at 12,500 events a second on a shared 32-core VM; nearly half is in
the bookies. Alternating runs could not show that: their differences went from −37 to +39 µs as the
neighbours came and went. Running each pair at the same time brought that to between +16 and +23.
[docs/benchmarks.md](benchmarks-up-to-0.3.0.md#what-tls-costs) has every run, one very bad one included.

## Do the tests bite?

We broke four things on purpose, and the test for each failed.

| Broken | Seen |
|---|---|
| No `BookieAuthZFactory` | A plaintext read was answered. |
| Secrets stored as they are | The secret was found in a metadata commit. |
| No bound on the lobby | An anchor held 3,018 descriptors. |
| No list of reserved ports | One of the cluster's ports was dialled. |

The search for a secret must also find a marker that the same server sent, in the executor's memory and
inside the journal's and the checkpoint's compression. Otherwise finding nothing would prove nothing.
