# Changes in 0.5.0

2027-01-10

The changelog names only the fixes that matter most. This is the whole list since 0.4.0, with what those fixes cost. It includes the work that was meant for 0.4.1, which was never released.

## Fixed

- **Large fleets.** A busy leader no longer evicts healthy executors, and heavy use of the API does not cost it its lease. An executor that joins does not set the others moving programs among themselves. One that keeps being evicted for silence is not filled again, and an overloaded one can give away programs that were moved to it lately.
- **Anchors.** Users who connect together are no longer reset, and an anchor that has just been replaced no longer refuses a call to a child.
- **Hundreds of nodes that dialled the metadata nodes at once,** after a power cut or an election, could keep them too busy with TLS handshakes to serve anybody.
- **Load.** `added_delay_seconds` and `status` show a backlog. The new gauge [`driftwood_load`](../docs/operations/scaling.md#scale-by-the-load) is the figure to scale by, `capacity` and `drain` count cores, and `status` tells a lack of cores from a lack of memory and from a slow journal. Programs leave an overloaded executor until loads are even, and heirs share a failover by load.
- **Failovers.** A rack's programs are saved in one write and shared evenly, even by a new leader, and an interpreter's memory is loaded as it is touched. A move starts from a holder's newest draft, and a drain waits until each program has a whole standby.
- **Copies.** After damage in the store, no move, upgrade, sleep, full disk or `key retire` drops a program's last good copy. A program whose record is unreadable keeps its past and its name. A new fork fails over as any program does. `key retire` spares a deploy or restore that is under way.
- **The dashboard** marks what it no longer knows, offers the other controller, and shows and moves only the program that it names. It lists the stores' nodes, follows a program's output, and searches in either case. A failover's timeline includes a pause of the leader.
- **The templates** keep each answer under its question, keep and log a failed one, and take 1 MiB in Go too. Their page has Send and Stop. An empty message stops an answer.
- **A token for some apps** no longer sees other programs' ids and sizes, or machines' prices, in `nodes`.
- **A JWT key** works whatever its numbers' leading zeros, and **no command panics** when its reader has left.
- **Last copies.** Executors keep a checkpoint that a slow leader may yet save, and sync a merged file before they delete its sources. A program whose checkpoint is lost goes on wherever a later state of it is.
  New limits and shedding wait while the journal cannot be read. `status` warns when no executor has room for a sleeper's files.
- **Commands** are carried out once, and a late try undoes no later one. This needs the new command line and controllers.
- **`[lifetime] idle`** removes no program that is in use.
- **Copies of a cluster.** `--dir` wins over `DRIFTWOOD_API`. A copy does not act on its original, nodes do not use two copies of a store, and a rolling reboot does not pass for a copy.
- **Resuming users** lose no input or output at the end of a connection, and outlast drains, slow lines and their credential's expiry. The client behaves as the standard classes do.
- **Upgrades and rescues.** A bad release stops a roll after three programs. A rescue has every answered turn but the fatal one, or is refused. A paused one no longer begins within a panic that followed its last answer. No upgrade ends an executor.
- **`logs`** keeps a program's output however it ends. Backups keep families together, and a restore keeps the new cluster's quotas, and returns only once its modules are compiled.
- **Resumed answers** end cleanly only if their protocol says that they are whole. Under `"last-event-id"`, a server whose bodies end only with their connection must now send `data: [DONE]`, or answer the request for more with a 204. Answers go on after OpenAI's keepalives and Gemini's events without ids, and keep `retry:` and `include`. A byte order mark no longer hides the first event after a break.
- **Effects.** A cut answer no longer passes for whole, and a call of MCP ends with its response, but for [a few known cases](../docs/known-issues.md). A cancelled request does not overtake a later one. A server's other addresses are tried, and long TLS 1.2 connections do not fall silent.
- **Children.** A call waits for a full or absent child, and is carried out once under any `retry`. One that its parent has closed outlasts moves and outages.
- **Requests that are written and closed** [outlive their anchor](../docs/agents/calls.md#requests-whose-answers-are-not-read), and arrive in order or are logged. They go to each server or child one at a time, and a program that is far ahead blocks. In a held program they now wait for the release.
- **Guards.** A token is checked when its command acts. A team gets no other's secret, app or effects. The audit log has every change and refusal, and no issued token. A key for encrypting verifies no JWT.
- **Shares.** Quotas hold under bulk commands. No team or program uses up the others' secrets, tickets or compilers, or stalls their children.
- **`stop` waits** until anchors have what the program wrote, through any outage or rebuild, and so does a trap. The program shows as `stopping` meanwhile. A script that gives up on a program with no executor or no good copy now needs `stop --force`.
- **Endings.** A program that exits just after an upgrade can be rescued for a day. A forged or damaged copy of a journal entry is passed over.
- **Time.** Tokens and alarms follow a clock that is corrected. Alarms fire beside 256 connections, and on crontab's days.
- **Commands succeed only once it is so,** and bulk ones name what they could not do. `start` waits out lag, and all wait for a slow metadata store.
- **Outages.** An executor's or journal node's pause, or an upgrade that was waiting, no longer stops programs for a whole outage of the metadata or the controllers.
- **One dead link** hangs no user or command. A failover turns no user away, and good JWTs are not refused.
- **A slow or hung disk** costs what a dead one does, and `status` names an object that cannot be read. Deleted files, modules and metrics are really gone. Stuck restores do not stop the scrub.
- **`status`** is not green while a follower could not take over, or a metadata node's disk crawls.
- **Moves and sleepers.** A move waits for its download, and a long sleeper whose holders have gone is copied again. A forged ledger header misleads no seal, and a barred store cannot be claimed.
- **TypeScript.** Regular expressions, case, `normalize` and `localeCompare` give what Node.js does. `serve` streams uploads, an abort ends a streamed `fetch`, and bodies take a reader with its own buffer. The clients of Bedrock and Gemini Live work. Build again to get these.
- **Smaller ones.** A run that used nearly all of its stack is not called diverged in its replay. A user of HTTP/1.0 gets no chunks. An enrolled executor restarts without its token. `AWS_PROXY_URL` is followed under `--certs`.
- **Among five journal nodes,** the journal has [five copies](../docs/operations/deploy.md#five-copies-of-the-journal).
- **Files** and SQLite's locks behave as on Linux, and archives, `fs-extra` and `mongodb` work. Python raises `ConnectionResetError`, and a `node:http` handler can read on after its answer. Node's streams finish only once they have written, and wait for slow readers. Dates and the order of ticks are as they are natively. A Go program that calls `signal.Notify` answers its users. **These need a new build of the guest, and an `upgrade`.**

These are fixed too:

- Withdrawn secrets and logins reaching an anchor that is cut off from the leader.
- Rescues of a very long turn, of input that came together with the fatal one, of a fork with no checkpoint, and back to the code before an upgrade. One that would fail is made paused.
- No further attempt at an effect whose rule has changed its `headers` or `retry`. Resending a lost cancellation, and delivering a call to a child that 512 others have overtaken.
- A program's own 256 streams, apart from its users'. Its calls to children keeping their order. Python's `connect` failing on a closed port.
- An answer going back to its first anchor if its provider refuses to go on. Ports opening again while some other node is down.
- A leader that lacks the store making way. A guest that never blocks no longer holding up a `drain`.
- Files' owners and times of change and birth, Go's permissions, and directories' modes in `cp`.
- A refused effect staying refused if its program repeats it, and a paused anchor not delivering a first request again. An expired credential no longer reaching a program that is awake.
- A resuming user's large download outliving a `stop`. Long sleepers' timers counting an outage. Children and tickets through an anchor that has lost the leader.
- Counting idle time across frequent moves, and reporting lost output in `status`.

## Costs

The worst stall after the loss of a rack and then of an executor was 0.41, 0.37 and 0.39 s at cd4b6cec, and 0.39, 0.37 and 0.35 s in 0.4.0. The two took turns on one quiet machine, with 128 programs on eight executors and links of 300 Mbit/s. An event takes [about 6% more CPU](promise-check-for-0.4.1.md#cpu-for-an-event). These have not been measured:

- A move or an upgrade reads the checkpoint once more. With no cache, a running program cannot move while the store is down. Long sleepers' files keep caches up to half full.
- Some commands take one more round trip, and a program's end one more read and commit. A roll takes 2 s for each doubling, and a rescue up to 110 s longer.
- A move, and the failover of an executor that was killed, wait for one more commit. A failover just after a change of leader attaches to every anchor.
- `stop` waits up to 8 s for a restore and 17 s for an anchor that is out of reach, a roll up to 15 s for new code's first call, and `fork` for a reading of the checkpoint.
- On starved cores, guests give way to their own captures. An asynchronous call of `node:fs` takes longer, and lets other requests run.
- A standby with idle cores has up to 100 ms of running to replay for each program. A busy program may keep 4 MB of copies of its pages.
- Five copies take two thirds more traffic and disk in the journal.
- Under `resume = "last-event-id"`, the rest of an answer may be asked for several times, and a server that hangs up gets a `HEAD`. If a server ends bodies only by closing, has no last event, and keeps that request open with no event, even a whole answer ends in an error.
- A program's streams can buffer twice as much. A turn that calls a child may depend on a second anchor.
- No idle program is removed while the leader cannot hear a living anchor.
