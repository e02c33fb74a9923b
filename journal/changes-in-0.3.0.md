# What changed between 0.2.0 and 0.3.0

The first version that later ones must continue: its programs, its metadata and its messages, at format level 1.
See [Upgrading](../docs/operations/upgrading.md), and the [known issues](../docs/known-issues.md). Each bug has a file in [the journal](.), and
[the benchmarks](benchmarks-up-to-0.3.0.md#what-the-fixes-of-030-cost) say what the fixes cost.

## What you may have to change

- It cannot continue a cluster of an earlier version. Such state is refused with an error, and left as it is.
- A cluster has an id. A node that is given another cluster's store, disk or controller, or metadata that is missing, [refuses and changes nothing](../docs/operations/runbook.md#the-wrong-disk-or-store).
- The stores of `up --replicated` use mutual TLS, unless it is given `--insecure`.
- Metadata nodes check that each other's certificates have the names or addresses in `--peers`.
- A local cluster's commands send the token only to a listener that proves to be its controller. The token is no longer the node key, and
  without `--tls` it is not in the dashboard's link, and only the cluster's owner and root can use it.
- A secret is bound to apps and hosts: by `secret set --app --host`, or else by the first deploy that names it.
- Pages at path URLs are sandboxed and have no cookies. An anchor's `--domain` gives each program an origin of its own.
- `deploy` and `run` refuse `files` that hold a local cluster's directory, or a link that leaves the project. Every command refuses another user's directory.
- `driftwood node store` is replicated: three or more nodes keep two synced copies of each object, and refill each other.
  Its URL is `bk://`, and it no longer speaks S3. A full one stays up, and copies that had to share a rack are moved apart.
  A burst of restores or a frozen executor no longer hangs store nodes. One whose disk fails, or that keeps crashing, is reported and repaired around.
- Executors send heartbeats over UDP, to the controllers' control port. Where that is blocked, they fall back to TCP.
- The systemd unit lets an executor move its programs when it is stopped, and outlive a worker that the kernel kills. Install it again.
- A manifest cannot have rules for both `localhost` and `127.0.0.1` on one port.
- No command is answered by a leader that has been deposed. So while the metadata store is out, only `status` answers.
- An anchor is declared dead only after more than 30 s of silence, or 5 s of refused connections once its process has closed them all, and never by a leader that may itself be cut off.
  A firewall that rejects connections no longer passes for its death. One that no executor reaches fails its health check.

## New

- [`driftwood upgrade`](../docs/agents/upgrades.md) gives running programs new code, limits and egress rules, while their users' WebSockets stay open.
  `driftwood fork` copies a program, or rescues one that has failed. Users cannot reach `/.driftwood/`, and clients compress each message by itself.
- An anchor can be replaced in place, with `up --replace` or `systemctl reload`, and keeps every connection. SIGHUP reloads certificates.
- A cluster has a format level, which `driftwood raise-format` raises after an upgrade. `driftwood forget` removes a
  node that is gone for good.
- Checkpoints, modules, journal entries and manifests are [encrypted](../docs/operations/keys.md). `driftwood key` rotates and retires
  the keys, and `--old-secrets-key-file` lets the controllers' key file be replaced.
- Each program that is awake runs in a confined process of its own, and so does the compiler. Sleepers change owner without waking.
- Stock Go networking, agent frameworks in Python and TypeScript, and `driftwood dev`.
- `driftwood dev` gives an edited script to its program without a deploy, in about a second.
- Egress rules can have wildcard hosts, and `allow` only some methods and paths. Refusals are logged. A program can start and call
  [programs of its own](../docs/agents/calls.md#when-a-call-fails).
- One host and port may have an `https://` rule for requests and a `tls://` rule for WebSockets.
- `secret set --program` gives one program a secret of its own.
- One URL behind a load balancer: `--public-url`, `/healthz` on the users' port, HTTP keep-alive, and `X-Forwarded-*` headers that users cannot forge.
  `driftwood rotate-url` replaces a program's URL. A program has its name in `DRIFTWOOD_PROGRAM`. The chat page has a heartbeat, and reconnects.
- Modules may use Wasm exceptions, so a panic or a C++ `throw` in a Python extension can be caught. Python has threads, which take turns.
- The manifest's `max_delay` lets the events of a streamed answer gather, for 15 ms by default.
- A restore loads only the pages that are touched, and the cold pages of a program that is awake leave memory for its executor's disk.
- An idle cluster uses less than half the CPU, and executors that have gone leave nothing in the metadata store.
- The lab reports a run's settled part, every kind of wait, memory and disk, and can harm single workers. `benchmarks/` has scripts
  for separate machines and for a soak.

## Fixed: lost programs

- A metadata node checks its files at every start. With a damaged disk it says so, keeps the files in `set-aside/`, and is refilled by the other two.
- Journal and store nodes delete data at once only if the metadata records its deletion, and otherwise after six hours. A controller does not
  lead if records are missing.
- The embedded stores name a file that is missing or damaged, and no longer take it for their end.
  That holds after a power cut too, for one more sync with each write. A bad first entry no longer keeps a log from being sealed.
- Journal nodes that come up without their disks no longer end the open logs. Failovers wait until the disks are back, or `--trust-disk` is given.
- A checkpoint store that is not mounted no longer makes programs `diverged`, however often it comes and goes: they wait for it.
  Nodes no longer save checkpoints in its empty mount point, even if they start while it is not mounted.
- A repair of the checkpoint store is read back before any other copy goes, and the layers that a fresh fork has of its parent are audited too.
  An executor whose disk hangs keeps no other from repairing.
- A standby no longer makes a wrong copy of a new base layer.
- An executor drops its copy of a program's layers only once the owner or the standby has one.
- The journal is scrubbed, a store node's repairer is replaced if it freezes, and a journal node with a damaged index sets its disk aside and is refilled.
- A journal node whose disk fails a read or a write during a compaction no longer loses its copy of an entry.
- A journal node no longer runs out of memory each time that it reads an entry whose size is damaged.
- Damage in a journal node's entry log no longer costs the sound entries behind it when the log is compacted or deleted.
- A rack of journal nodes that is slow or gone keeps its place in new ledgers. Two copies in one rack are a problem in `status`, and move apart by themselves.
- Metadata nodes of different clusters refuse each other whenever they meet. All three must have this version. `status` says when two need `--trust-disk`.
- An upgrade waits for slow readers, and until the new code has read all of the state. Python's state handlers may be `async`, and work with `uvicorn.run("main:app")`.
  A lower `memory` never keeps a program from being restored, and `upgrade` reports programs that fail while it runs.
- A rescue never goes back past an upgrade, and says how much it leaves out. A fork does not send the cluster's secret in place of its parent's own.
- A backtrace, and any other text from a guest, is cut short and loses its control characters before it leaves the worker.

## Fixed: wrong answers

- A metadata node no longer serves a write that was never committed, which one of its snapshots had kept.
- A call that OpenAI's or Anthropic's SDK repeats after a timeout or a broken answer keeps its key, or gets a 502 that it does not retry.
- An answer that is one document reaches a program whole, or as a 502 that SDKs do not retry. Effects follow the newest user who is still connected.
- A request that a server accepts before reading it is sent to its end, and an answer that a reset has cut never looks whole.
- A request to a child that an anchor delivers late no longer removes a later child of that name, or brings back an earlier one.
- A command that has to be repeated no longer acts on a later program of the same name. The API takes `?id=` for this.
- A sleeper that cannot be woken backs off and shows in `status`, and one that has diverged is `diverged`. So is a program that has lost only an effect, or a user who has left.
- A replay that diverges into an endless loop is revoked: modules count their steps, which costs a guest about 7% of its CPU time.
- A guest that overflows the native stack is `failed`, and is not retried for ever.
- A standby that falls behind with its downloads, or has no room for them, shows in `status`, and others take over from it.
- In Python, deep nesting raises `RecursionError` and long chains are freed, where both could end the program. SQLite, and libraries that read the clock
  as they are imported, no longer give every program the same random numbers. `build` installs a dependency afresh however its path is written.
- In Python, long chains of iterators raise `RecursionError`, finalizers run at the end, and SQLite enforces `check_same_thread`. NumPy raises
  where arithmetic overflows 32 bits, or where it is asked to detect errors in floating point.
- `numpy.append` no longer ends a program, and a cast to NumPy's default integer raises if the number does not fit. TypeScript's `readline`, `events`, `Buffer` and URLs differ less from Node's.
- TypeScript follows Node.js more closely. A script that leaves an error or a rejection uncaught exits with 1. Bodies, Blobs, forms,
  compression, `fs`, timers' order and `AsyncLocalStorage` give Node's results. `memory` above 2 GiB is refused.
- In TypeScript, a stream, a generator or a timer that requests share runs in the same `AsyncLocalStorage` context as in Node.js, and functions
  and classes keep their names. Streams are about half as fast.

## Fixed: security

- Compiled code is signed, with a key derived from `--secrets-key-file`.
- An anchor's key can no longer take another machine's name, reserve others' ports, or use up the leader's connections or time.
- No command shows a program's terminal escapes.
- Neither a frozen reader nor a caller without a certificate can stop a journal node, and no such caller can hold up the metadata nodes' elections.
- Neither a flood of 1xx heads nor a silent name server holds up other programs at an anchor.
- Programs have fair shares of an anchor's buffers and of its ports to each server. Pings are answered behind up to 64 MiB of unread messages.
- A request whose `Host` is not a host and a port gets a 400, and an answer with `Driftwood-State` never reaches a user.

## Fixed: stalls, and lesser bugs

- An `up --detach` that is killed halfway leaves no nodes that `down` cannot find.
- Metadata nodes no longer exit when a leader that is elected again proposes a write of its last epoch.
- A metadata node no longer misses a renewed certificate. Go builds that start together no longer fail with "text file busy".
- Standbys stay close while the checkpoint store is out, saving a large heap takes less memory, and an executor that stops following orders loses its programs.
- A standby that was short of memory gets the drafts that it refused, and verifying a large one no longer holds up its other work.
- A replacement can be called off by SIGTERM or Ctrl-C, and holds up no other command. `up` and `down` find an anchor that was replaced without them.
- Programs move off an executor that is short of memory or CPU, or that has lost the metadata store. A slow journal evicts nobody.
- A restore or a wake that makes no progress shows in `status` with what it waits for, and its program goes to an executor that can finish it.
  So do the programs of an executor whose disk hangs. A zygote that is stuck as it starts, or a panic in one program's task, no longer hangs programs.
- An anchor that was paused no longer resets the connections that it had just accepted, or fails its dials. Effects leave one whose links keep breaking, and
  a program's users cannot take the descriptors that its effects need.
- With four or more journal nodes, one that had lost power and come back could stall a failover minutes later, if another was down by then.
- A layer that stays unreadable no longer stops the scrub, or the repair of other layers. No program waits for a damaged fallback that it does not need.
- No program is given up on old answers while nobody can read its layers, or just as its store is mounted again. One that is not live keeps a damaged
  fallback until every disk has been searched.
- A failed program that is removed while it is being forked leaves no fork without a past.
- A program that is moved to an executor which lacks its users' anchor is moved back, even if most executors lack that anchor, or it has lost the leader and never heard of them.
- An anchor that the leader does not hear gets its programs moved to an executor that reaches it, even if its links to the others open and never work.
- A local cluster without TLS takes its owner's token on a socket that is bound to the loopback device.
- `start` waits up to 30 s for an executor if there is none, since one may be joining again.
- Replicated stores start without a UTF-8 locale, whatever their folder is called.
- Two programs no longer change their standbys back and forth.
- Redialling the metadata nodes under TLS no longer uses up a machine's local ports.
- A metadata node that is killed while it starts, catches up or becomes the leader starts again, and votes without waiting for both others.
- A metadata node that is killed as it catches up no longer takes its disk for damaged, and so needs only one other node to serve again.
- A metadata node that was killed as it became the leader neither serves a write that was never committed, nor loses the snapshot that it was sent.
- A long command outlives more than one change of leader.
- A path between nodes that loses large packets, as with a wrong MTU, counts as cut.
- An anchor that few executors reach draws only the programs whose peers it holds.
- An executor that takes over many sleepers from the store no longer holds them in memory, or keeps a wake waiting, until its disk has them all.
- An executor with 16 or more computing guests that each get under a tenth of a core is overloaded, and sheds programs to one that is not.
- One damaged journal node no longer blocks a failover, and `status` says why a log cannot be sealed. It also shows a journal node that cannot
  flush, or that an executor cannot reach. Journal and store nodes outlive an election that follows an outage of the metadata.
- Metadata nodes elect a leader within seconds of a long partition's end, and do without one that loses large packets.
- Nodes that are addressed by IP look up no names, so a silent name server no longer stalls the metadata nodes or keeps one from rejoining.
- Journal and store nodes check a metadata node's certificate against the address that they dial, and no longer against its reverse name.
