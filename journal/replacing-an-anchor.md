# Replacing an anchor in place

2027-01-01

**The problem.** A harness lives for days, and an anchor could not change its binary or its certificate without dropping every user, and every
answer that was streaming through it. Tried as a new user would, that was among the first reasons not to adopt Driftwood.

**The options.** Only the last was built, so the others have no numbers.

| | |
|---|---|
| Pass the listeners, and let the old process drain, as nginx and Envoy do | Our connections last for days, and so would the old process, under a boot of its own. |
| Kernel TLS, which makes a socket carry its own keys | Our kernels do not have it, and it would still leave key updates to us. |
| A small process in front that only ends TLS | A hop for every event, and the same problem for that process. |
| `exec` in place | Nothing to go back to if the new binary fails. |
| **Pass every socket, and its state as bytes** | All state must be plain data, TLS included. |

**How it goes.** [`succession.rs`](../crates/driftwood/src/node/anchor/succession.rs) has the messages. The new process does all that can fail
first: it reads its files, shakes hands with a controller, and is given the listeners. Then the old one freezes, sends a copy of its state, and
either says "go" or thaws. Only it decides, and the new one touches no socket before, so there is no step at which both or neither serve.

- **The boot stays the same.** Programs name streams by it, so nothing that is journaled or stored knows of a replacement.
- **Links are not handed over.** The old process closes them as it freezes, and executors dial again and attach, which is the path of every
  failover. Two releases also get to agree on a level afresh. The price is a round of attaches, which grows with the number of programs.
- **Every task is a state and a cancel-safe function over it.** A relay was that already. An effect was one long `async fn`, and is now five
  stages. Thawing and taking over are the same code. A task that has nothing to do pays one more atomic load.
- **TLS records are ours after the handshake.** rustls can give its keys up, but not take them back, and giving them up cannot be undone if the
  successor fails. Switching at the first replacement would leave a path that hardly ever runs. So all users' and servers' connections use
  [our record layer](../crates/tls/src/portable) from their first byte, over ring. The keys that rustls extracts are not enough for a key
  update, so the traffic secrets come from its key log. It is tested against rustls, in each cipher, version and direction.
- **A handshake cannot be copied.** Waiting for those under way would let any slow client hold everybody up. The old process finishes them
  after it has let go, and sends each on. If its successor has been replaced meanwhile, that one sends it on again.

**What we got wrong.** A frozen anchor went on obeying the controller. It confirmed an `undrain` that was not in the state that it had copied, and its
successor turned users away again. The first seed of the simulation found that. Orders now wait while it is frozen. After that 400 seeds
passed, with 15,276 replacements and 7,409 that failed, among random other faults.

**The stall** is measured by `driftwood-lab run workloads/replace-anchors.json --outside-tls`: 200 harnesses that stream over TLS on both sides, and
ten replacements of both anchors at once. **It has not been run on a quiet machine or with a release build,** so the aim of 100 ms is not shown yet.
Two runs of a test build, with load averages of 110 to 160 on 24 cores, closed no connection. An anchor with 200 sockets and 1 to 3 MB of state was frozen for
6 to 42 ms. Users' worst waits around the ten replacements were 137 to 330 ms in one run and 51 to 325 ms in the other, and events outside them waited up to 338 and 154 ms.

OpenSSL was tried by hand, as a client and as a server, under TLS 1.2 and 1.3, and with key updates as a client. Its connections went through replacements too.

**Left as it is.** The state is copied while users wait, so buffers of hundreds of megabytes make for a long pause, or for a failure after 2 s.
The simulation keeps the successor in the same process, and has no TLS. The unit's `reload` is tested against a stand-in for systemd's socket only.
