# The design journal

One entry for each decision: the problem, the options and their numbers, and what we got wrong. An entry
is written when its decision is made, so its figures are of that day. Current ones are in
[the benchmarks](../docs/benchmarks.md). A benchmark that an entry names, and that is no longer in `benchmarks/`, is in commit `b7b7bdf6`.

† marks a decision that a later one has replaced, wholly or in part. [The table at the end](#replaced-decisions) says by which.

[Bugs](bugs/README.md) have a folder of their own, and so do the [verdicts](verdicts) on the failures that older entries admit.
[What deletes what](what-deletes-what.md) has every place that deletes data, with the evidence that it needs.

**One program**
- [Prior art](prior-art.md)
- [Saving a call stack](continuations.md), and [Wasm exceptions](exceptions.md)
- [A stack that overflows at the same call everywhere](stack-depth.md)
- [Interrupting a guest that spins](interruption.md)
- [Where the boundary of record and replay lies](record-and-replay.md)†
- [What counts as a failure, and how more memory rescues a program](failing-and-retrying.md)
- [One definition of a turn](turns.md), and [keeping and reading a history](history.md)
- [No verdict by the clock](no-verdict-by-the-clock.md)
- [Components](components.md), [SDKs for Python and TypeScript](guest-sdks.md), [their memory](interpreters-memory.md), [their CPU](cheaper-interpreters.md) and [everyday work](loops-in-compiled-code.md)
- [Stock networking for Go](go-networking.md), and [preempting goroutines](preempting-goroutines.md)
- [`driftwood dev`, and the time from an edit to a running program](edit-and-run.md), and [deploying a changed line](overlays.md)
- Python: [native extensions](python-extensions.md), [random numbers drawn during a build](build-time-entropy.md), [threads](python-threads.md), [TLS](python-asks-for-tls.md) and [time zones](python-time-zones.md)
- TypeScript: [AsyncLocalStorage](async-context.md), [Node's modules, rejections and stacks](node-modules.md), [servers](node-http.md), [Unicode](unicode-in-typescript.md), and [time zones and files](typescript-time-zones-and-files.md)

**Names, files and time**
- [Names and tickets](names-and-tickets.md), and [lifetimes](lifetimes.md)
- [The workspace](workspace.md)
- [Alarms](alarms.md)

**The documents**
- [The manual's shape](the-manuals-shape.md)
- [The manual for authors, cut by a third](the-manual-for-authors.md)
- [The manual's shape](the-manuals-shape.md), and [a newcomer follows it](a-newcomer-follows-the-manual.md)
- [The operators' pages, and a generated reference](a-generated-reference.md), and [scheduling tests by module](tests-by-module.md)

**Operating a fleet**
- [Measuring what users feel](what-users-feel.md)
- [Deleting modules](deleting-modules.md)
- [Tokens and the audit log](tokens-and-the-audit-log.md)
- [Backups](backups.md), and [a review of them and of rollbacks](review-of-rollbacks-and-backups.md), which were left unfinished on the branch `undo`, now lost
- [Machines that come and go](spot-machines.md)

**Connections**
- [Witnesses of a replay](witnesses.md), [absent users](absent-users.md), and [what shows that turns do not break](unbroken-turns.md)
- [Holding output, not input](output-gate.md)
- [The stream between a program and an anchor](stream-protocol.md)†
- [Attaching on demand](attach-on-demand.md), which overturns attaching to every anchor
- [How a program ends](how-a-program-ends.md)
- [Users who resume](resuming-users.md), [their client for browsers and Node](the-npm-client.md), [taking a model's answer up again](resuming-a-models-answer.md), and [when it is whole](when-an-answer-is-whole.md), with [a review](review-of-whole-answers.md)
- [Effects](effects.md), [those that are written and closed](closed-requests.md), and [who may share a connection to a server](sharing-upstream-connections.md)
- [Naming an SDK's calls](naming-calls.md), and [holding a program's effects](held-programs.md)
- [TLS under a plain rule](tls-under-a-plain-rule.md), and [ALPN under a `tls://` rule](alpn-for-raw-tls.md)
- [Slow readers](slow-readers.md)
- [Mutual TLS](mutual-tls.md), and why [loopback is not a credential](loopback.md)

**Keeping programs apart**
- [Binding secrets to apps and hosts](binding-secrets.md)
- [A program's own secrets fail closed](own-secrets-fail-closed.md), [who owns a child](who-owns-a-child.md), and [manifests that were misread](misread-manifests.md)
- [A web origin for each program](web-origins.md)
- [What a page knows](what-a-page-knows.md): the dashboard and the templates' chat page
- [Signing compiled code](signing-compiled-code.md)
- [Confining the compiler](confining-the-compiler.md)
- [Counting a program's memory](counting-memory.md)

**The stores**
- [Why BookKeeper](why-bookkeeper.md), [why ZooKeeper](why-zookeeper.md), and [which S3 server](choosing-an-s3-server.md)†
- [Metrics for servers that are not ours](watching-the-stores.md)
- [What a green status means, and what a power cut needs](a-green-status.md)
- [One format level for the cluster, and messages that do not grow with it](format-level.md)†, and [one version of each message](one-version-of-each-message.md)
- [From format level 1 to level 2](from-level-1-to-level-2.md)†
- [Custody of the store](custody-of-the-store.md), and [no verdict of loss](no-verdict-of-loss.md)
- [A log is a chain of short ledgers](log-chains.md)
- Old and empty disks: [under a bookie](old-and-empty-journal-disks.md), and [under a metadata node](old-and-empty-metadata-disks.md)

**Checkpoints**
- [The format of an image](image-format.md), and [a schema for all that is stored of a program](stored-formats.md)
- [The layer format of level 2](layer-format-2.md)
- Smaller and rarer drafts: [changed words](changed-words.md), [references to text](references-to-text.md), and [a pace that follows the heir](rarer-drafts.md)
- [Holders](holders.md), which overturn much of drafts and of when to checkpoint; [two standbys](two-standbys.md); and [encrypting their files](encrypting-executors-files.md)
- [Repair by a new checkpoint](repair-by-a-new-checkpoint.md), which overturns the audit's rounds
- [Finding the pages that changed](dirty-tracking.md), and [a hash for them that users cannot defeat](hashing-pages.md)
- [When to checkpoint](checkpoint-cadence.md)†
- [The worst stall was our own checkpoints](sharing-a-disk.md)
- [Cheaper checkpoints](cheaper-checkpoints.md)
- [Sleep](sleep.md), and [letting cold pages leave](cold-pages.md)
- [Auditing the store](auditing-the-store.md)†
- [Encrypting what is stored](encrypting-what-is-stored.md)†
- [A replicated checkpoint store](a-replicated-checkpoint-store.md), and [what its CPU goes on](the-stores-cpu.md)
- [A guest that makes no host call for hours](long-computations.md)†

**Failover and moves**
- [Fencing](fencing.md)
- [Failure detection](failure-detection.md), and [noticing a kill](noticing-a-kill.md)
- [New owners read the dead log themselves](no-splitter.md)†
- [Restoring lazily or eagerly](lazy-or-eager-restore.md)†, and [an interpreter's initial memory](lazy-initial-memory.md)
- [Restore storms](restore-storms.md)†
- [Drafts: keeping a standby within a second](drafts.md)†
- [The worst stall](the-worst-stall.md), [a seal in one write](a-seal-in-one-write.md), [forwarding chunks to standbys](forwarding-chunks.md) and [five journal copies](five-journal-copies.md)
- [Paging a restore in](paging-in.md), and [why the store collapsed under eight moves](bugs/the-store-collapsed-under-eight-moves.md)
- [Holders on twelve executors](holders-on-twelve-executors.md), [reseeding](reseeding.md)†, [the newest parts first](newest-parts-first.md), [zones](standbys-and-zones.md), and [the lines of code that keep copies](lines-that-keep-copies.md)
- [Real agents in the lab](real-agents-in-the-lab.md)
- [The full load](the-full-load.md), with the table of where its time goes, and [a cheaper lab](a-cheaper-lab.md) for it
- [The full load with default settings](the-full-load-with-default-settings.md), and [the sizing table](sizing.md)
- [Losing a full rack](losing-a-full-rack.md), [three misses of failover](three-misses-of-failover.md), and [a zone full of sleepers](a-zone-full-of-sleepers.md)
- [A rack's commit, its verdict and its heirs](a-racks-commit.md), [losing a full rack again](losing-a-full-rack-again.md), and [the leader and twenty executors](the-leader-and-twenty-executors.md)
- [Failing over a slow executor](slow-executors.md)
- [Warm followers](warm-followers.md), [smaller records](smaller-records.md), [no scans on the leader](no-scans-on-the-leader.md), [long sleepers](long-sleepers.md), and [all that at full size](control-plane-at-full-size.md)
- [The last hundred milliseconds of a failover](the-last-hundred-milliseconds.md)
- [Moving a live program](live-moves.md), and [shedding load](shedding-load.md)†
- [One measure of pressure](one-measure-of-pressure.md), [admitting turns](admitting-turns.md), and [placing by load](placing-by-load.md)
- [A queue for guests](a-queue-for-guests.md), which keeps the tail short under overload
- [Quotas of turns](quotas-of-turns.md), and [the overload benchmark](overload-benchmark.md)
- [Tuning admission for 0.5.0](tuning-admission.md), and what its short tail costs
- [Replacing an anchor in place](replacing-an-anchor.md), and [wildcards, children and rotated URLs](wildcards-and-children.md)
- [Two stalls that only separate machines showed](a-busy-survivor.md), and [what twelve executors did](twelve-executors.md)†
- [Upgrading a program](upgrading-programs.md)†, [keeping its files](files-across-upgrades.md), [carrying its variables](carrying-variables.md), and [forking one](forking-programs.md)†
- [Rollouts in the controller](rollouts.md), [canaries](canaries.md) and [rollbacks](rollbacks.md), and [all three at their full sizes](releases-at-full-size.md)
- [The leader in parts, and one placer](controller-parts-and-one-placer.md)

**Cost and scale**
- [What an event costs with holders](cost-of-an-event-with-holders.md): [one I/O thread](one-io-thread.md), [answers in shared memory](answers-in-shared-memory.md)†, [gathering only in company](gathering-only-in-company.md) and [less state](less-state.md)†
- [A tick that follows the load](a-tick-that-follows-the-load.md), [the tail of an event](the-tail-of-an-event.md), and [thin links](thin-links.md)
- [The event's path against b7b7bdf6](the-event-path-against-b7b7bdf6.md), [ticks in halves](ticks-in-halves.md), and [machine code in huge pages](code-in-huge-pages.md)
- [The steps that were left](steps-that-were-left.md), and [0.5.0 against b7b7bdf6 and v0.1.0](benchmarks-of-0.5.0.md)
- What lost: [packing workers on a core](packing-workers-on-a-core.md), [pacing checkpoints by the journal](pacing-by-the-journal.md), [many programs on one thread](many-programs-on-one-thread.md), and [appending drafts without merging](appending-drafts-without-merging.md)
- [A profile of an event](profile-of-an-event.md), and [peers on one job](peers-on-one-job.md)
- [Other waits](other-waits.md), and [the benchmarks up to 0.3.0](benchmarks-up-to-0.3.0.md)
- [Where an event's CPU goes](cpu-per-event.md), and [where its delay goes](where-the-delay-goes.md)
- [Giving Go its branches back](go-control-flow.md)
- [How an anchor uses threads](anchor-threading.md)
- [A process for each program](a-process-for-each-program.md)
- [Letting events gather](gathering-events.md)†
- [What an idle cluster spends, and what a journal entry costs](idle-for-less.md)
- [What broke at 40,000 programs](forty-thousand-programs.md)†, and [what gives first at ten times the load](ten-times.md)

**Trying to break it**
- [Checking and timing from outside](checking-from-outside.md), and [measuring without disturbing](measuring-without-disturbing.md)
- [Deterministic simulation](simulation.md), and [what its checks excuse](excuses.md)
- [Mutation testing](mutation-testing.md)
- [Reviewing the promises](reviewing-the-promises.md)
- [Damaging each kind of file](damaging-each-file.md)
- [Why store nodes' disks grow in a soak](store-disks-in-a-soak.md)†
- [A quick and steady CI](a-quick-and-steady-ci.md), and [whether any test got weaker](review-of-the-tests.md)
- Independent reviews of the fixes after 0.3.0: [calls](review-of-calls.md), [children, secrets and forks](review-of-lifecycle.md), [custody and the controller](review-of-custody-and-the-controllers-parts.md),
  [layers, disks, anchors and Python](review-of-layers-disks-anchors-and-python.md), and [TypeScript and Go](review-of-typescript-and-go.md)
- [The promise check at format level 2](promise-check-at-level-2.md), [with holders](promise-check-with-holders.md), [with workspaces](promise-check-with-workspaces.md), and [of 0.3.0](promise-check-of-0.3.0.md), with [that release's changes](changes-in-0.3.0.md)
- [The changes in 0.5.0](changes-in-0.5.0.md), and [a review of the last ones](review-of-the-last-changes-for-0.5.0.md)
- Independent reviews of the redesign: [holders](review-of-holders.md), [paging](review-of-paging.md), [attaching and resuming](review-of-attaching-and-resuming.md), and [sleepers, followers and answers](review-of-sleepers-followers-and-answers.md)
- Later ones: [the seal and slow executors](review-of-the-seal-and-slow-executors.md), [the event's path](review-of-the-event-path.md), [the front door](review-of-the-front-door.md), [the workspace](review-of-the-workspace.md) and [spot machines](review-of-spot-machines.md)
- [The promise check for 0.4.0](promise-check-for-0.4.0.md), [that for 0.4.1](promise-check-for-0.4.1.md), [that for 0.5.0](promise-check-for-0.5.0.md), and [a soak of two hours](a-soak-of-two-hours.md)
- [Tests that failed now and then](tests-that-failed-now-and-then.md), and [an even load for CI](an-even-load-for-ci.md)
- [Commands are carried out once](commands-are-carried-out-once.md)
- [Files as on Linux](files-as-on-linux.md)
- [Proof before a drop](proof-before-a-drop.md)†, and [one list of what to keep](one-list-of-what-to-keep.md)
- [Rescuing by turns](rescuing-by-turns.md)†, and [going back to before a turn](going-back.md), which has replaced that
- [A review of closed requests](review-of-closed-requests.md), and [of the one deleter](review-of-the-one-deleter.md)
- [A review of smaller drafts, and of standbys with no base](review-of-smaller-drafts-and-seeding.md)
- [A review of admission and quotas of turns](review-of-admission.md)
- [A review of `[history]` and `trace`](review-of-history.md)
- [A review of going back, and of the failover's record](review-of-going-back.md)
- [A review of releases](review-of-releases.md)
- [Every bug found](bugs/README.md)

**Since 0.5.0**
- [Which alarms have fired since a moment](alarms-since-a-moment.md)
- [What `cp` leaves, when it is interrupted or its program goes back](copies-and-rewinds.md)
- [Marks of logs](marks-of-logs.md)
- [Masking secrets in traces](masking-secrets.md)
- [Kept points that are whole in themselves](points-that-are-whole.md)
- [What a token, a guest or a user can fill through a command](pools-and-shares.md)
- [Three independent reviews of 0.5.0](reviews-of-0.5.0.md)
- [Two independent reviews of the changes for speed](reviews-of-the-changes-for-speed.md)
- [State is what has changed, and it is matched by name](state-is-what-has-changed.md)
- [What a closed request is owed](what-a-closed-request-is-owed.md)
- [What an answer may claim](what-an-answer-may-claim.md)
- [Which code a program should run](which-code-a-program-should-run.md)
- [Calming the moves](calming-the-moves.md)
- [Giving a benchmark's programs full histories](full-histories-in-a-minute.md)
- [Where a Go turn's CPU goes](gos-capacity.md)
- [One connection to each bookie for seals and heirs](one-connection-for-seals.md)
- [Pacing restores](pacing-restores.md)
- [A history's points in pages](points-in-pages.md)
- [Racing stragglers](racing-stragglers.md)
- [Reading a lost log once](reading-a-lost-log-once.md)
- [Slow heirs](slow-heirs.md)
- [The full load with histories](the-full-load-with-histories.md)
- [What an heir waits for](what-an-heir-waits-for.md)
- [A rack's loss with full histories, against 0.5.0](a-rack-with-full-histories.md)
- [A flooded program](a-flooded-program.md)
- [A quiet app beside a burst](a-quiet-app-beside-a-burst.md)
- [A soak that judges each figure by its own bound](a-soak-by-bounds.md)
- [What an overloaded metadata store does](an-overloaded-metadata-store.md)
- [Why the past still has a fallback and a refuge](forms-of-the-past.md)
- [Packs of names](packs-of-names.md)
- [Reserving memory](reserving-memory.md)
- [Six independent reviews before 0.6.0](reviews-before-0.6.0.md)
- [The full load with full histories](the-full-load-with-full-histories.md)

## Replaced decisions

| Entry | What no longer holds | Replaced by |
|---|---|---|
| [A tick's answers, from shared memory and into one entry](answers-in-shared-memory.md) | All of it | [A tick that follows the load](a-tick-that-follows-the-load.md#the-other-steps-each-by-itself) |
| [Auditing the store](auditing-the-store.md) | Repairs, and when a copy may go | [Repair by a new checkpoint](repair-by-a-new-checkpoint.md) |
| [When to checkpoint](checkpoint-cadence.md) | The intervals | [Holders](holders.md) |
| [Choosing an S3 server](choosing-an-s3-server.md) | All but its use in tests | [A replicated store](a-replicated-checkpoint-store.md) |
| [Drafts: keeping a standby within a second](drafts.md) | What a standby keeps, and the pace | [Holders](holders.md), [rarer drafts](rarer-drafts.md) |
| [Encrypting what is stored](encrypting-what-is-stored.md) | Whole objects, and plain caches | [Ranges](layer-format-2.md), [encrypted files](encrypting-executors-files.md) |
| [Forking a program](forking-programs.md) | Effects that go at once | [Held programs](held-programs.md) |
| [One format level for the cluster, and messages that do not grow with it](format-level.md) | Nodes of two levels side by side | [One version of each message](one-version-of-each-message.md) |
| [From format level 1 to level 2](from-level-1-to-level-2.md) | The step between levels | [One version of each message](one-version-of-each-message.md) |
| [What broke at 40,000 programs](forty-thousand-programs.md) | The design that it measured | [Warm followers](warm-followers.md), [attaching on demand](attach-on-demand.md), [long sleepers](long-sleepers.md) |
| [Letting events gather](gathering-events.md) | A fixed wait | [Gathering only in company](gathering-only-in-company.md), [a tick that follows the load](a-tick-that-follows-the-load.md) |
| [Restoring lazily or eagerly](lazy-or-eager-restore.md) | Loading in the background | [Cold pages](cold-pages.md) |
| [Less state: lines for those that gain, and what was left alone](less-state.md) | Changed lines | [Changed words](changed-words.md) |
| [A guest that makes no host call for hours](long-computations.md) | Saving only at host calls | [Ticks](bugs/failover-repeats-a-long-computation.md) |
| [New owners read the dead log themselves](no-splitter.md) | Reading all of the dead log | [Forwarding chunks](forwarding-chunks.md) |
| [Proof before a drop](proof-before-a-drop.md) | A list for each place | [One list of what to keep](one-list-of-what-to-keep.md) |
| [Where the boundary of record and replay lies](record-and-replay.md) | A time limit for replay | [No verdict by the clock](no-verdict-by-the-clock.md) |
| [Rescuing by turns](rescuing-by-turns.md) | All of it | [Going back](going-back.md) |
| [Getting standbys back after a loss](reseeding.md) | Two urgencies of seeding | [The newest parts first](newest-parts-first.md) |
| [Restore storms: the store, or a standby's disk](restore-storms.md) | Standbys that read the store | [Holders](holders.md) |
| [Moving programs off an executor that is short of memory or CPU](shedding-load.md) | Shedding in rounds | [Placing by load](placing-by-load.md) |
| [Why store nodes' disks grow in a soak](store-disks-in-a-soak.md) | Keeping every module | [Deleting modules](deleting-modules.md) |
| [The stream between a program and an anchor](stream-protocol.md) | Attaching to every anchor | [Attaching on demand](attach-on-demand.md) |
| [Twelve executors: the worst stall is a standby that has fallen behind](twelve-executors.md) | The design that it measured | [Holders](holders.md), [on as many machines](holders-on-twelve-executors.md) |
| [Upgrading a program](upgrading-programs.md) | The need for handlers, and the command's own loop over an app | [Carrying variables](carrying-variables.md), [rollouts](rollouts.md) |
