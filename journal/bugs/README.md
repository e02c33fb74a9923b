# Bugs

Each file tells of one bug: how it showed, its cause, its fix, its test and what the fix cost. The oldest share [one list](the-first-list.md).
Those that are still open are the [known issues](../../docs/known-issues.md).

## Anchors and connections

- [A closed pipe was a panic](a-closed-pipe-was-a-panic.md)
- [A failover's timeline left out the leader's pause](a-failovers-timeline-left-out-the-leaders-pause.md)
- [A JWT key with a short coordinate locked everybody out](a-jwt-key-with-a-short-coordinate-locked-everybody-out.md)
- [A new controller would have deposed a quiet older leader](a-new-controller-would-have-deposed-a-quiet-older-leader.md)
- [A retry with no copy left made users wait](a-retry-with-no-copy-left-users-waiting.md)
- [A team saw other teams' programs in `nodes`](a-team-saw-other-teams-programs-in-nodes.md)
- [The anchor changed what cookies and redirects mean](anchor-changed-what-cookies-and-redirects-mean.md)
- [A guest that spoke HTTP/1.0 found chunk sizes in the body](chunk-sizes-in-an-http-1-0-body.md)
- [After two replacements at once, `cluster.json` named a process that had ended](cluster-json-names-a-replaced-anchor.md)
- [An anchor that was cut off said that it was healthy](cut-off-anchor-says-ok.md)
- [One program's users filled an anchor's memory](departed-users-fill-an-anchor.md)
- [A firewall passed for an anchor's death](firewall-passes-for-an-anchors-death.md)
- [A link that kept breaking stalled users under a green status](flapping-link-stalls-users.md)
- [Half an answer looked whole in the templates](half-an-answer-looked-whole-in-the-templates.md)
- [Whole answers failed in the templates](whole-answers-failed-in-the-templates.md)
- [A flood of 1xx heads froze an anchor](interim-heads-freeze-an-anchor.md)
- [A few users could prevent an anchor's replacement](large-buffers-prevent-a-replacement.md)
- [Living anchors were declared dead, and reset their users](living-anchors-declared-dead.md)
- [Long trailers could hang a reader whose anchor was short of memory](long-trailers-hang-a-reader.md)
- [A path that lost large packets stalled users for as long as it lasted](lost-large-packets-stall-users.md)
- [Nobody dials an anchor that only a former leader knew](an-anchor-that-only-a-former-leader-knew.md)
- [Users who came while an anchor held up a stop waited for it](latecomers-waited-for-a-held-up-stop.md)
- [A quiet link hid the loss of large packets](a-quiet-link-hid-the-loss-of-large-packets.md)
- [A new leader failed nobody over until it had read every anchor's list of all programs](new-leader-reads-every-anchors-list.md)
- [A program had no URL while its anchor was being replaced](no-url-while-an-anchor-is-replaced.md)
- [One badly connected anchor drew every program to one executor](one-anchor-draws-every-program.md)
- [One app could use up an anchor's descriptors](one-app-uses-up-an-anchors-descriptors.md)
- [One program used up an anchor's ports to a server](one-program-uses-up-the-ports.md)
- [An anchor that had been paused refused a connection to a sound server](paused-anchor-fails-its-dials.md)
- [An anchor that was paused for over 10 s reset the connections that it had just accepted](paused-anchor-resets-new-connections.md)
- [Peers gave up in a stall or a drain](peers-gave-up-in-a-stall-or-a-drain.md)
- [Peers could keep an anchor's thread, its log or its idle connections to themselves](peers-keep-an-anchors-thread.md)
- [A ping behind a large message got no pong](ping-behind-a-large-message.md)
- [A program that had moved out of its anchor's reach was not brought back](program-moves-out-of-its-anchors-reach.md)
- [A program that had moved to an executor which its anchor had never heard of was not brought back](program-moves-to-an-executor-unknown-to-its-anchor.md)
- [A full fleet evicts itself](a-full-fleet-evicts-itself.md)
- [A lender's broken connection was called a corrupt checkpoint](a-lost-lender-was-called-corruption.md)
- [A lab goes on asking about checkpoints after its clock has stopped](a-lab-asks-on-after-its-clock-has-stopped.md)
- [The lab excused a refused first connection in every run](the-lab-excused-a-refused-first-connection.md)
- [An anchor never finishes a fleet's handshakes](an-anchor-never-finishes-a-fleets-handshakes.md)
- [A fleet's redials kept the metadata nodes from serving anybody](redials-keep-the-metadata-nodes-busy.md)
- [Redials of the metadata store used up a machine's local ports](redials-use-up-the-local-ports.md)
- [`up --replace` gave the wrong reason for failing](replace-gives-the-wrong-reason.md)
- [A program that fell asleep as its anchor died never heard of it](sleeper-misses-its-anchors-death.md)
- [The templates' chat page put answers under the wrong question](the-chat-page-put-answers-under-the-wrong-question.md)
- [The dashboard dropped the problems in an outage](the-dashboard-dropped-the-problems-in-an-outage.md)
- [The dashboard moved a program that it no longer named](the-dashboard-moved-a-program-that-it-no-longer-named.md)
- [The dashboard showed a dead controller as up](the-dashboard-showed-a-dead-controller-as-up.md)
- [The dashboard showed one program's connections as another's](the-dashboard-showed-one-programs-connections-as-anothers.md)
- [The dashboard stayed green under a paused controller](the-dashboard-stayed-green-under-a-paused-controller.md)
- [The Go template hung up on a long question](the-go-template-hung-up-on-a-long-question.md)
- [A turn failed with an anchor that had none of the program's users](turn-fails-with-an-anchor-without-users.md)
- [A turn that is tied to a silent anchor waits about 35 s (open)](turn-waits-for-a-silent-anchor.md)
- [An anchor that the leader did not hear either still drew every program](unheard-anchor-draws-every-program.md)
- [An anchor that the leader did not hear told nobody else, because its bad links looked open](unheard-anchor-trusts-links-that-never-work.md)
- [Users were closed for a divergence that was never saved](users-closed-for-an-unsaved-divergence.md)
- [Three troubles that neither `status` nor a gauge showed](users-wait-and-nothing-says-so.md)

## Calls, effects and children

- [The first request to a journal or store node failed after a long partition had ended](a-request-failed-after-a-long-partition.md)
- [A store that said no was called down, or not noticed](a-store-that-says-no-was-called-down.md)
- [A child ran its parent's call twice](child-runs-a-call-twice.md)
- [A deposed leader answered from its memory](deposed-leader-answers-from-memory.md)
- [An early answer cut an upload short](early-answer-cuts-an-upload.md)
- [An effect to 127.0.0.1 followed the rule for `localhost`](effect-gets-the-rule-of-localhost.md)
- [An effect left an anchor too soon, or too late](effect-left-an-anchor-too-soon.md)
- [Effects stayed on an anchor whose links all kept breaking](effects-stay-on-an-anchor-whose-links-keep-breaking.md)
- [An executor's last file of a layer was discarded on an old answer](last-file-discarded-on-an-old-answer.md)
- [A late copy of a `DELETE` destroyed the new child of that name](late-delete-removes-a-new-child.md)
- [A late `PUT` revived a removed child, and a late `DELETE` could still destroy one](late-put-revives-a-removed-child.md)
- [Libraries repeated a call that was in doubt, and we repeated MCP's](libraries-repeat-a-call-in-doubt.md)
- [A program whose journal had lost a whole request went on silently](lost-request-gets-no-verdict.md)
- [A replacement could not be called off, and its command could hang or lose the anchor](replace-cannot-be-called-off.md)
- [An answer that a reset had cut looked whole](reset-answer-looks-whole.md)
- [A restored backup gave new effects old keys](restored-backup-reuses-keys.md)
- [One SDK call arrived under several keys](sdk-call-arrives-under-several-keys.md)
- [An SDK's repeat was matched with a call that had been cancelled long before](sdk-repeat-follows-a-cancelled-call.md)
- [An SDK repeated an answered call when its anchor died](sdk-repeats-an-answered-call.md)
- [One host's silent name server stopped every program's effects](silent-name-server-stops-every-effect.md)
- [Users could take the descriptors that their program's effects needed](users-take-the-descriptors-that-effects-need.md)

## Checkpoints and their stores

- [Holders dropped a checkpoint that the leader went on to save](a-seed-that-drops-a-last-copy.md)
- [A merged file replaced its sources before it was synced](a-merged-file-replaced-its-sources-unsynced.md)
- [New limits or shedding dropped memory beside a damaged journal entry](a-release-never-read-the-journal.md)
- [`status` was green while the store had a sleeper's only copy](green-while-the-store-had-a-sleepers-only-copy.md)
- [A large store was never scanned](a-large-store-was-never-scanned.md)
- [A repair waited without end for an executor whose disk hung](audit-waits-for-a-hung-disk.md)
- [Both copies of an object stayed in one rack, under a green status](both-copies-in-one-rack.md)
- [Checkpoints were saved in the mount point of the store's disk](checkpoints-were-saved-in-a-mount-point.md)
- [Data was deleted because one metadata server did not mention it](data-was-deleted-on-one-servers-word.md)
- [A store node with a dead disk passed for a healthy one](dead-store-disk-stays-green.md)
- [The embedded stores stepped back if a power cut also damaged their end](embedded-stores-stepped-back-after-a-power-cut.md)
- [The embedded stores took damage for their end](embedded-stores-took-damage-for-their-end.md)
- [The owner of a failed program deleted the last copy of its fallback](failed-programs-fallback-is-dropped.md)
- [A failover while the checkpoint store was out replayed the whole outage](failover-replays-a-store-outage.md)
- [A frozen repairer stopped a store node's scrub, under a green status](frozen-repairer-stopped-the-scrub.md)
- [A standby kept programs that it had no room for](full-standby-keeps-its-programs.md)
- [Programs were given up while a running store node had every layer](good-copy-is-never-read.md)
- [`status` was green after the store had found an object with no copy left](green-with-a-lost-object.md)
- [An upload that hangs holds up other huge layers](hung-upload-holds-up-huge-layers.md)
- [An interrupted upload stayed in the embedded store for ever](interrupted-upload-outlives-rm.md)
- [Verifying a large draft held up a standby's other tasks](large-draft-holds-up-a-standbys-tasks.md)
- [A program that rewrote a large heap could be saved, but not restored](large-heap-cannot-be-restored.md)
- [The last good copy went for a repair that nobody had read back](last-copy-discarded-for-an-unread-repair.md)
- [A layer that went bad just after it was verified had no other copy](layer-went-bad-after-it-was-verified.md)
- [A restore read from its lender one small unit at a time](lender-read-a-unit-at-a-time.md)
- [A restore of over a minute could never win its race](long-restore-never-won-its-race.md)
- [A lower `memory` kept programs from being restored](lower-memory-kept-a-program-from-being-restored.md)
- [A fallback that was needed was dropped before every disk had been searched](needed-fallback-dropped-before-every-disk-was-searched.md)
- [A program was given up just as its store was mounted again](program-given-up-as-its-store-was-mounted-again.md)
- [A program was given up while nobody could read its layers](program-given-up-while-the-store-was-unreadable.md)
- [A program waited for a fallback that it did not need](program-waits-for-a-damaged-fallback.md)
- [A draft that a standby refused was never sent again](refused-draft-is-never-sent-again.md)
- [A restore waited for an unavailable fallback, though its latest checkpoint was back](restore-waits-for-an-unavailable-fallback.md)
- [A slow audit's answer cleared damage that had come after it](stale-audit-clears-renewed-damage.md)
- [A restore or a wake that made no progress was waited for without end](stalled-restore-is-never-taken-back.md)
- [A standby deleted layers that a commit in flight named](standby-deletes-layers-of-a-commit-in-flight.md)
- [A standby made a wrong copy of a new base layer](standby-makes-a-wrong-copy-of-a-base.md)
- [A standby waited for twice the room that a new base needed](standby-waits-for-twice-the-room.md)
- [Two programs changed their standby back and forth for ever](standbys-swap-back-and-forth.md)
- [A rack's loss deadlocked the store nodes, and a frozen executor held up their readers](store-nodes-deadlock.md)
- [The store's repair stopped, and objects kept one copy](store-repair-stops.md)
- [The store collapsed under eight moves](the-store-collapsed-under-eight-moves.md)
- [A layer that stayed unavailable kept other layers from being repaired](unavailable-layer-kept-others-from-repair.md)
- [A checkpoint store that was not mounted made sleepers `diverged`](unmounted-store-made-sleepers-diverged.md)
- [An executor that ran out of descriptors deleted the last good copy of a program](unreadable-cached-copy-is-deleted.md)
- [A layer that the store could never read was not written again](unreadable-layer-is-never-written-again.md)
- [One unreadable layer stopped the scrub of every program](unreadable-layer-stopped-the-scrub.md)

## Executors and controllers

- [An executor that moves had filled could give nothing away](an-executor-that-moves-had-filled-could-give-nothing.md)
- [`status` cannot count a large journal's copies](status-cannot-count-a-large-journals-copies.md), which is open
- [A new cluster was made over an old one, and destroyed it](a-new-cluster-was-made-over-an-old-one.md)
- [After a power cut, two of three journal or metadata nodes are not enough](a-power-cut-needs-every-node.md)
- [Sleepers that came from the store piled up in memory, and a wake waited behind them all](adopted-sleepers-pile-up-in-memory.md)
- [Users waited on a busy executor while another was idle, under a green status](busy-executor-beside-an-idle-one.md)
- [The leader read the store's whole index twice in three seconds](custody-read-the-whole-index.md)
- [A replay that diverged into an endless loop was never revoked](diverged-replay-loops-for-ever.md)
- [A sleeper that had diverged got no verdict, or went on silently](diverged-sleeper-gets-no-verdict.md)
- [An executor did not work as its systemd unit runs it](executor-fails-as-the-unit-runs-it.md)
- [A failover began a long computation again](failover-repeats-a-long-computation.md)
- [A failover beside a downloader took gigabytes on the survivor](failover-takes-gigabytes.md)
- [One program's record grew until no controller could lead](growing-record-deposes-every-leader.md)
- [A killed `up` left nodes that `down` could not find](killed-up-leaves-nodes-that-down-cannot-find.md)
- [A guest that only trapped had executors evicted, or was retried for ever](long-backtrace-evicts-executors.md)
- [A long command failed when it lost its second leader](long-command-failed-at-its-second-leader.md)
- [A guest that overflowed the native stack was retried for ever](native-stack-overflow-is-retried-for-ever.md)
- [One `stop` ended two programs](one-stop-ended-two-programs.md)
- [An overloaded executor was evicted for not reaching a journal that was there](overloaded-executor-is-evicted.md)
- [A panic in one program's task hung it, under a green status](panic-hangs-one-program.md)
- [A program bounced on an executor that was cut off, or stayed `moving` for ever](program-bounces-on-a-cut-off-executor.md)
- [Saving a heap took more memory than a guest's room allows for](saving-a-heap-takes-too-much-memory.md)
- [A silent executor was waited for while the only other was shutting down](silent-executor-kept-beside-a-leaving-one.md)
- [`start` failed at once while the last executor was joining again](start-fails-while-the-last-executor-rejoins.md)
- [An executor that stopped following orders kept its programs, under a green status](stuck-executor-keeps-its-programs.md)

## The journal

- [A damaged size cost a journal node the rest of an entry log](a-damaged-size-costs-the-rest-of-an-entry-log.md)
- [A journal node exited whenever one damaged entry was read](a-damaged-size-kept-killing-a-journal-node.md)
- [A writer that lost a journal node told nobody, and a seal waited for a node that had nothing](a-lost-journal-node-went-unrecorded.md)
- [While one journal node is down, a restart of a second can stall a failover](a-seal-waits-for-a-dead-journal-node.md)
- [A failover stalled on a journal node that had rebooted long before](a-spare-ledger-missed-a-reboot.md)
- [One bad bit at the start of an embedded ledger stranded all of an executor's programs](bad-first-entry-stranded-an-embedded-log.md)
- [A bad copy of a journal entry went unnoticed until it was needed](bad-journal-copy-went-unnoticed.md)
- [Every journal and store node exited after an outage of the metadata and an election](bookies-exited-after-an-election.md)
- [A journal node lost its copy of an entry if its disk failed once during a compaction](compaction-lost-a-sound-journal-entry.md)
- [Copies of checkpoints filled the journal's disk](copies-filled-the-journals-disk.md)
- [The embedded journal was written to its mount point](embedded-journal-was-written-to-its-mount-point.md)
- [A journal node that could neither flush nor read its entries stayed green](journal-node-that-could-not-flush-stayed-green.md)
- [A journal node with a damaged index stayed down](journal-node-with-a-damaged-index-stayed-down.md)
- [One bad block kept a log from ever being sealed](one-bad-block-blocked-a-seal.md)
- [A journal entry that repair had replaced went bad again](repaired-journal-entry-went-bad-again.md)
- [Two copies of a journal ledger stayed in one rack, under a green status](two-journal-copies-in-one-rack.md)
- [Journal nodes that came up without their disks set programs back](unmounted-journal-disks-set-programs-back.md)

## Metadata nodes

- [One mistyped `--metadata` silently set running programs back](a-mistyped-metadata-flag-reset-programs.md)
- [A controller that refuses the embedded metadata of 0.2.0 adds a file to it](a-refusal-added-a-file-to-old-metadata.md)
- [Both metadata followers could exit after an election](both-metadata-followers-exit-after-an-election.md)
- [A metadata node that was killed as it caught up took its disk for damaged](killed-metadata-node-is-called-damaged.md)
- [A metadata node that was killed as it caught up never started again](killed-metadata-node-never-starts-again.md)
- [Metadata nodes found no leader after a partition had healed, or kept one that could commit nothing](metadata-elections-used-old-connections.md)
- [A metadata node joined another cluster that it met after its start](metadata-node-joined-another-cluster.md)
- [A metadata node served a write that the other two had dropped](metadata-node-keeps-a-write-that-was-dropped.md)
- [A metadata node that was killed as it started waited for both other nodes](metadata-node-killed-as-it-starts-waits-for-both-peers.md)
- [A metadata node that was killed as it became the leader lost its snapshot](new-metadata-leader-overwrites-its-only-snapshot.md)
- [A metadata node in an election was called the leader](node-in-an-election-is-called-leader.md)
- [One bad block on one metadata node lost 28 of 30 programs](one-bad-block-on-a-metadata-node-lost-programs.md)
- [A silent name server stalled the metadata nodes](silent-name-server-stalled-the-metadata-nodes.md)
- [With two metadata disks empty, `status` gave advice that could not help](two-empty-metadata-disks-wait-unexplained.md)

## Python, TypeScript and Go

- [Python wrote only 64 KiB](python-wrote-only-64-kib.md)
- [`e2b` and Google's credentials failed a Python build](two-python-libraries-failed-the-build.md)
- [Dropped answers delayed JavaScript's collector](dropped-answers-delay-the-collector.md)
- [A Go program that dialled `127.0.0.1` logged that no rule allows `localhost`](go-logs-a-refusal-of-localhost.md)
- [`numpy.append` ended a Python program for good](numpy-append-ends-the-program.md)
- [`build` shipped a local Python library as it was before an edit](python-build-keeps-an-old-library.md)
- [20,000 nested `map`s ended a Python program](python-chain-of-iterators-ends-the-program.md)
- [Deep nesting, or freeing a long chain, ended a Python program for good](python-deep-nesting-ends-the-program.md)
- [Python silently differed from CPython in small ways](python-differs-in-small-ways.md)
- [Python has the words of a 32-bit machine (a limit)](python-has-32-bit-words.md)
- [NumPy's default integer has 32 bits (a limit)](python-numpy-integers-wrap.md)
- [Python programs drew the same numbers from SQLite, and from libraries that read the clock](python-programs-share-random-numbers.md)
- [Python sent other bytes than it was given](python-sent-other-bytes.md)
- [Python's thread pools lost updates, mixed users up, and trapped on a lock](python-thread-pools-lose-updates.md)
- [A Python program's upgrade succeeded without its state](python-upgrade-lost-the-state.md)
- [Python wrote to the wrong place in a file](python-wrote-at-the-wrong-place.md)
- [An abort was lost after a collection](typescript-abort-is-lost.md)
- [Blobs, uploads and gzip ended a TypeScript program](typescript-blobs-end-the-program.md)
- [A TypeScript script that crashed had ended well](typescript-crash-ends-well.md)
- [A TypeScript program trapped at 2 GiB, within its limit](typescript-dies-past-2-gib.md)
- [TypeScript silently differed from Node.js in small ways](typescript-differs-in-small-ways.md)
- [`fetch` sent "[object Object]" for a stream](typescript-fetch-sends-object-object.md)
- [A fetched body was garbled or refused](typescript-fetched-body-is-garbled.md)
- [TypeScript's modules gave wrong bytes](typescript-modules-corrupt-data.md)
- [One TypeScript request ran in another's AsyncLocalStorage](typescript-request-sees-another-context.md)
- [Work on a shared object ran in the first request's AsyncLocalStorage](typescript-shared-object-keeps-a-context.md)
- [One check of a signature ended a TypeScript program](typescript-signature-ends-the-program.md)
- [A regular expression deleted the letters that it should keep, and text was folded unlike Node's](typescript-regex-deletes-letters.md)
- [Three refused uploads ended a TypeScript program](typescript-refused-uploads-end-the-program.md)
- [An upload ignored its abort](typescript-upload-ignores-its-abort.md)
- [A WebSocket sent close codes that are forbidden](typescript-sends-forbidden-close-codes.md)
- [Libraries did not know `fetch`'s errors, and bodies were not streams of bytes](typescript-fetch-errors-and-byte-streams.md)
- [The clients of Gemini Live and Bedrock could not call](typescript-gemini-and-bedrock-cannot-call.md)
- [Stubs passed checks for features](typescript-stubs-pass-for-features.md)
- [TypeScript's timers fired out of order](typescript-timers-out-of-order.md)

## Security

- [A join token could pose as any host](a-join-token-could-pose-as-any-host.md)
- [Another user of the machine got a stopped cluster's token](a-local-user-got-the-token-from-a-stopped-cluster.md)
- [Any user of the machine could take over `up --replicated`](a-local-user-took-over-a-replicated-cluster.md)
- [A program could drive the operator's terminal](a-program-drove-the-operators-terminal.md)
- [One greeting kept every controller from leading](an-anchors-greeting-deposed-every-leader.md)
- [An anchor's key could harm other nodes](an-anchors-key-harmed-other-nodes.md)
- [A bare CR smuggled a request that carried the rule's secret](bare-cr-smuggles-a-request.md)
- [Commands trusted files that another user had planted](commands-trusted-planted-files.md)
- [`deploy` handed a guest the cluster's token](deploy-handed-a-guest-the-clusters-token.md)
- [A fork sent the cluster's secret in place of its parent's own](fork-sent-the-clusters-secret.md)
- [A metadata node went on showing its old certificate](metadata-node-keeps-its-old-certificate.md)
- [Metadata nodes did not check the name in a peer's certificate](metadata-nodes-check-no-peers-name.md)
- [Journal and store nodes expected an address's reverse name in its certificate](reverse-name-was-expected-in-certificates.md)
- [A caller with no certificate could kill every journal node](stranger-kills-journal-nodes.md)
- [A caller with no certificate could stop the metadata store for good](stranger-stops-metadata-elections.md)
- [A local cluster refused its owner's token on a socket that was bound to a device](token-refused-on-a-socket-bound-to-a-device.md)
- [A user read and replaced a program's state](user-read-and-replaced-a-programs-state.md)

## Tests and builds

- [The ageing test took wider dates for a leak](ageing-test-counts-wider-dates-as-growth.md)
- [Go builds that started together could fail with "text file busy"](go-builds-fail-with-text-file-busy.md)
- [A replicated cluster did not start without a UTF-8 locale, if its folder's name was not ASCII](servers-need-a-utf8-locale.md)
- [A test failed while copying a metadata node's disk](test-copies-a-disk-that-is-changing.md)
- [A test of the store's claim failed on a busy machine](test-took-a-witness-for-a-claim.md)
- [Tests that mount disks took other tests' ports](tests-that-mount-took-other-tests-ports.md)
- [Two tests drew the same loopback network](two-tests-draw-the-same-network.md)

## Upgrades and forks

- [A late answer to a rewind named no call](a-late-answer-to-a-rewind-named-no-call.md)
- [A history of which nothing was left showed no gap](an-empty-history-showed-no-gap.md)
- [A rewind lost an alarm that had been cancelled](a-rewind-lost-a-cancelled-alarm.md)
- [The fork that a rewind left of a hung program had no way back](the-fork-left-of-a-hung-program-had-no-way-back.md)
- [Old code's spec was known only to one leader](old-code-was-known-only-to-one-leader.md)
- [One lost segment hid later turns](one-lost-segment-hid-later-turns.md)
- [`stop` left checkpoints beyond a history's size](stop-left-checkpoints-beyond-a-historys-size.md)
- [A history dropped turns that were within its `keep` and `size`](a-history-dropped-turns-within-its-keep-and-size.md)
- [A diverged program could not be rewound](a-diverged-program-could-not-be-rewound.md)
- [A reading that diverged was not tried on another executor](a-reading-was-not-tried-on-another-executor.md)
- [An upgrade read the program's files again at each try, and never finished](upgrade-read-its-files-again-for-ever.md)
- [An upgrade froze users for 15 s in an outage of the store](an-upgrade-froze-users-in-a-store-outage.md)
- [A fork of a program that was being removed had no past](fork-of-a-removed-program-had-no-past.md)
- [New code that answered early got only part of the state](new-code-got-part-of-the-state.md)
- [A rescue silently made a fork without the state](rescue-went-back-too-far.md)
- [An upgrade dropped messages that a slow user had not read](upgrade-dropped-a-slow-users-messages.md)

## Since 0.4.0

The independent reviews that found these were made by models.

- [A store that was barred took writes](a-barred-store-took-writes.md)
- [A busy but sound cache disk was called hung](a-busy-cache-disk-was-called-hung.md)
- [A closed call to a full child was dropped](a-closed-call-to-a-full-child-was-dropped.md)
- [A closed request dies with its anchor](a-closed-request-dies-with-its-anchor.md)
- [A stop gave up closed requests in an outage](a-stop-gave-up-closed-requests-in-an-outage.md)
- [`trace` showed a part of an answer as the whole](trace-showed-a-part-as-the-whole.md)
- [`trace` called a turn lost whose segment had just been merged](trace-called-a-merged-segment-lost.md)
- [A drain invites a request again that its program has had](a-drain-invites-a-request-again.md)
- [One piece of a base waited for minutes](one-piece-of-a-base-waited-for-minutes.md)
- [One long turn made an idle executor refuse](one-long-turn-made-an-idle-executor-refuse.md)
- [A rewrite after a failed read was not read again](rewrite-after-a-failed-read-was-not-read-again.md)
- [A test of `replay` raced the first checkpoint](a-test-of-replay-raced-the-first-checkpoint.md)
- [`status` was green before long sleepers' copies were counted](status-was-green-before-copies-were-counted.md)
- [A command hung at a follower that had lost the leader](a-command-hung-at-a-follower.md)
- [A cut input looked whole to a function in a pipeline, and a hash lost its digest](a-cut-input-of-a-stream-looked-whole.md)
- [A cut-off anchor kept a withdrawn login and secret](a-cut-off-anchor-kept-a-withdrawn-login-and-secret.md)
- [One node that was down kept other nodes' old ports closed](a-dead-node-kept-other-nodes-ports-closed.md)
- [A distant command starved beside nearer ones](a-distant-command-starved.md)
- [A failover turned away the users who had waited for it](a-failover-turned-waiting-users-away.md)
- [Backups in a folder called `index` broke the list of those above it](a-folder-called-index-broke-the-list-of-backups.md)
- [A new fork ignored its own drafts](a-fork-ignored-its-own-drafts.md)
- [A guest that never blocks held up a drain](a-guest-that-never-blocks-held-up-a-drain.md)
- [A hiccup during a metadata outage stopped an executor's programs until it ended](a-hiccup-in-a-metadata-outage-stopped-programs.md)
- [A hung cache held up a key's rotation](a-hung-cache-held-up-a-keys-rotation.md)
- [A hung disk took every blocking thread of a process](a-hung-disk-took-every-thread.md)
- [An executor that got SIGTERM as it joined did not leave](a-joining-executors-sigterm-was-lost.md)
- [A key that was published for encrypting verified logins](a-key-for-encrypting-verified-logins.md)
- [A large checkpoint was refused while copies could have gone](a-large-checkpoint-was-refused-beside-droppable-copies.md)
- [A large manifest deployed, and started nothing](a-large-manifest-deployed-and-started-nothing.md)
- [One large layer of 0.3.0 failed the whole backup](a-large-old-layer-failed-the-backup.md)
- [A late try undid later commands](a-late-try-undid-later-commands.md)
- [An executor that was shutting down took no program back](a-leaving-executor-took-no-program-back.md)
- [A ledger with four copies of five was never left](a-ledger-with-four-copies-of-five-was-never-left.md)
- [A build packed a hidden file if a link led to it](a-link-led-to-a-hidden-file.md)
- [A head of over 32 KiB let half a document through](a-long-head-let-half-a-document-through.md)
- [A parent with a long name could start no child](a-long-name-could-start-no-child.md)
- [A long sleeper's timer lost each outage](a-long-sleepers-timer-lost-each-outage.md)
- [A long sleeper's wake reserved no memory](a-long-sleepers-wake-reserved-no-memory.md)
- [A move over a slow link stalls users](a-move-over-a-slow-link-stalls-users.md)
- [A long sleeper never got its copies back](a-long-sleeper-never-got-its-copies-back.md)
- [`migrate` gave up on a sound destination](migrate-gave-up-on-a-sound-destination.md)
- [A move waited for a minute at a standby that could not restore](a-move-waited-at-a-standby-that-could-not-restore.md)
- [A program that has just been released waits for a leader](a-move-waits-for-a-leader.md)
- [A damaged journal entry failed the restores of programs that did not need it](a-neighbours-damaged-entry-failed-a-restore.md)
- [A passing fault refused a rescue or an upgrade](a-passing-fault-refused-a-rescue.md)
- [A removed child was said not to have been started](a-removed-child-was-said-not-to-have-started.md)
- [A rescue waited for four minutes for an order that had been lost](a-rescue-waited-for-a-lost-order.md)
- [`backup restore` returned before its modules were compiled](a-restore-returned-before-its-modules-were-compiled.md)
- [A restored family contradicted itself](a-restored-family-contradicted-itself.md)
- [A revoked token finished its call](a-revoked-token-finished-its-call.md)
- [A rule for children came to mean another team's app](a-rule-for-children-came-to-mean-another-teams-app.md)
- [A sleeper kept a connection whose rule had gone](a-sleeper-kept-a-connection-whose-rule-had-gone.md)
- [A sleeper waited for the store, though its standby had it](a-sleeper-waited-for-the-store-beside-its-standby.md)
- [A sleeper's deleted files stayed in executors' caches](a-sleepers-deleted-files-stayed-in-caches.md)
- [A slow cache disk stalled users for longer than a dead one](a-slow-cache-stalled-its-programs.md)
- [A start failed on a moment's lag](a-start-failed-on-a-moments-lag.md)
- [A team got a secret under a name that it once had](a-team-got-a-secret-under-a-name-that-it-once-had.md)
- [A test blamed `up` for what a deploy had done](a-test-blamed-up-for-a-deploy.md)
- [A token that was put in a URL went into the audit log](a-token-in-a-url-went-into-the-audit-log.md)
- [A withdrawn login waited out a partition](a-withdrawn-login-waited-out-a-partition.md)
- [An evicted executor kept the anchor beside it healthy](a-zombie-kept-its-anchor-healthy.md)
- [The client gave up an accepted upload while its socket was sound](accepted-upload-was-given-up.md)
- [An alarm beside 256 connections was spent, though its handler could call nothing](alarm-beside-256-connections-can-call-nothing.md)
- [A program's end lost its output](an-end-lost-the-programs-output.md)
- [An enrolled executor did not restart without `--join`](an-enrolled-executor-needed-its-token-again.md)
- [The command of 0.4.0 made an incomplete backup of a raised cluster](an-older-command-made-an-incomplete-backup.md)
- [One unreadable object passed for an outage of the store](an-unreadable-object-passed-for-an-outage.md)
- [An unreadable record counted as absent](an-unreadable-record-counted-as-absent.md)
- [An unused port stayed closed for as long as faults kept coming](an-unused-port-stayed-closed-under-faults.md)
- [An upgrade went ahead with no leader, and its program then served nobody](an-upgrade-went-ahead-with-no-leader.md)
- [An anchor's death broke a large resuming download](anchors-death-broke-a-download.md)
- [A model's answer was cancelled twice: once in each of two clusters](answer-was-cancelled-twice.md)
- [Answers showed more than a token may see](answers-showed-more-than-a-token-may-see.md)
- [A background answer that broke before its first event was created again](background-answer-was-created-again.md)
- [A backup left out a console that was sound](backup-left-out-a-sound-console.md)
- [In a browser, the resuming `fetch` failed on brotli](browsers-fetch-failed-on-brotli.md)
- [A busy family held up every backup, and could be copied torn](busy-family-held-up-backups-and-was-torn.md)
- [A busy program refused every repeated first request](busy-program-refused-repeated-requests.md)
- [Calls to children hung while one anchor had lost the leader](calls-to-children-hung-behind-one-dead-link.md)
- [Calls with no stamp could starve a command](calls-with-no-stamp-starved-a-command.md)
- [An answer's cancellation was lost with its anchor](cancellation-was-lost-with-its-anchor.md)
- [A cancelled request could still undo a later one](cancelled-request-overtaken.md)
- [A cancelled request still came last, held later ones up for good, or was lost](cancelled-request-still-came-last.md)
- [A cancelled request waits in a stalled anchor, and comes last (open)](cancelled-request-waited-in-a-stalled-anchor.md)
- [A cancelled request was sent seconds later](cancelled-request-was-sent-later.md)
- [A change of socket broke a large download](change-of-socket-broke-a-download.md)
- [`chown` succeeded and changed nothing](chown-changed-nothing.md)
- [A user who left put the old code out of a rescue's reach](close-frame-counted-as-an-answer.md)
- [Closed calls to a child piled up in an outage, and were lost when it ended](closed-calls-piled-up-in-an-outage.md)
- [Closed calls to a child were lost in moves, handovers and long outages](closed-calls-were-lost-in-moves-and-handovers.md)
- [The coding example's shell damaged links and files](coding-example-damaged-files.md)
- [Compiling used up a deploy's patience](compiling-used-up-a-deploys-patience.md)
- [Compressed answers failed in the resuming client](compressed-answers-failed-in-the-resuming-client.md)
- [`connect < file` dropped its pong, and took a cut for a success](connect-dropped-its-pong.md)
- [`connect` lost input, output and anchors](connect-lost-input-output-and-anchors.md)
- [A copy of a local cluster acted on the original](copy-of-a-local-cluster-acted-on-the-original.md)
- [A copy of the metadata sealed the original's logs](copy-sealed-the-originals-logs.md)
- [Corners of custody](corners-of-custody.md)
- [Corners of dates, SQLite's permissions and `os` differed from Linux](corners-of-dates-and-of-os.md)
- [`cp` could not reach a name that is a URL](cp-could-not-reach-a-name-that-is-a-url.md)
- [`cp` wrote a file twice](cp-wrote-a-file-twice.md)
- [Cron joined a day field such as `*/2` by "or"](cron-joined-a-stepped-day-by-or.md)
- [Half an answer ended cleanly, though its rule said `resume`](cut-answer-ended-cleanly.md)
- [Five things stayed after they were deleted](deleted-was-not-gone.md)
- [`--dir` lost to a variable, and `rm` hit another cluster](dir-flag-lost-to-a-variable.md)
- [Programs step back in silence if every disk that has an entry goes back](disks-that-all-go-back.md)
- [`drain` gave up before its deadline](drain-gave-up-before-its-deadline.md)
- [Users were 20 s behind, and the only figure of delay said 50 ms](delay-metric-missed-a-backlog.md)
- [A move let every waiting message in](a-move-let-waiting-messages-in.md)
- [Dropped answers used up a JavaScript program's streams](dropped-answers-used-up-the-streams.md)
- [A stop or a trap gave up its output in an outage](stop-gave-up-its-output-in-an-outage.md)
- [A stop or a trap dropped a long request that had been written and closed](ending-dropped-a-long-request.md)
- [A program's exit cut its resuming user's output](exit-cut-a-resuming-users-output.md)
- [An expired ticket woke its program, and kept it from `[lifetime] idle`](expired-ticket-kept-its-program.md)
- [A credential's expiry closed a resuming connection](expiry-closed-a-resuming-connection.md)
- [A failed program's state was out of reach](failed-programs-state-was-out-of-reach.md)
- [Files had no permissions, or no time of change](files-had-no-permissions-or-time-of-change.md)
- [A first resuming request by name gave up sooner than a standard one](first-request-by-name-gave-up-early.md)
- [One flipped bit in its cluster's id kept a bookie down](flipped-bit-in-a-cookie-kept-a-bookie-down.md)
- [A `node:http` handler that flushed its whole answer lost the upload](flushed-answer-lost-the-upload.md)
- [A follower that could not have taken over counted as up](follower-that-could-not-lead-counted-as-up.md)
- [One forged copy of a journal entry hid the good ones](forged-entry-hid-its-good-copies.md)
- [One node's forged header failed a seal, or cut a log off](forged-header-misled-a-seal.md)
- [A forgotten node's port stayed closed to effects](forgotten-nodes-port-stayed-closed.md)
- [A fork inherited its parent's unseen damage](fork-inherited-unseen-damage.md)
- [`from_epoch` did not stop a move](from-epoch-did-not-stop-a-move.md)
- [A Go program that waited for a signal never answered](go-signal-notify-starved-the-network.md)
- [Good JWTs were refused](good-jwts-were-refused.md)
- [On a starved core, guests outran their drafts](guests-outran-their-drafts.md)
- [A state handler waited for a clock that stood still](handler-waited-for-a-stopped-clock.md)
- [An anchor's replacement got a waiting request refused](handover-refused-a-waiting-request.md)
- [Effects that an operator had held back were sent after all](held-effects-were-sent-after-all.md)
- [Four things that a holder kept or repeated without a bound](holders-kept-or-repeated-too-much.md)
- [A time that overflowed panicked whoever read it](huge-duration-panicked.md)
- [`key retire` deleted the key to a last good copy](key-retire-ignored-known-damage.md)
- [A leader that alone lacked the checkpoint store stayed in office](leader-without-the-store-stayed-in-office.md)
- [One write of the lease in 2³² was not fenced](lease-was-unfenced-at-a-count-of-minus-one.md)
- [A page that was being left lost a `keepalive` request and a large message](leaving-page-lost-its-input.md)
- [A lifetime counted the time without a leader](lifetime-counted-the-time-without-a-leader.md)
- [A lifetime deleted a program that `cp` had just written to](lifetime-deleted-a-program-that-cp-had-written-to.md)
- [A lifetime deleted a restored program that had been in use](lifetime-deleted-a-restored-program.md)
- [A lifetime deleted programs whose users waited for a paused leader](lifetime-deleted-programs-whose-users-waited.md)
- [`logs` called an empty output lost](logs-called-an-empty-output-lost.md)
- [The metadata leader's disk hung under a green status](metadata-leaders-hung-disk-was-green.md)
- [Metadata nodes believed an anchor on their peer's machine](metadata-nodes-believed-an-anchor-on-their-peers-machine.md)
- [The metadata nodes' default heap did not hold a million programs](metadata-nodes-heap-was-too-small.md)
- [An outage of the metadata opened the stores' ports to programs](metadata-outage-opened-the-stores-ports.md)
- [`migrate` hung, or did not last](migrate-hung-or-did-not-last.md)
- [A new request was refused after an outage that was longer than its window](move-refused-a-new-request.md)
- [An answer that left a silent anchor broke if its provider refused to go on](moved-answer-meets-a-refusal.md)
- [Moves and upgrades kept an idle program for ever](moves-kept-an-idle-program-for-ever.md)
- [New code that exited with 0 deleted the state](new-code-that-exited-deleted-the-state.md)
- [A new rule changed an effect that was under way](new-rule-changed-an-effect-under-way.md)
- [The newer metadata disks looked old when they came back](newer-metadata-disks-looked-old.md)
- [No alarm fired beside 256 connections](no-alarm-fired-beside-256-connections.md)
- [Nobody could get in, and `status` was green](nobody-got-in-under-a-green-status.md)
- [`node:fs` emptied a link's target, closed a handle under its write, and starved timers](node-files-ended-in-microtasks.md)
- [Streams of `node:fs` dropped data, and common packages did not load](node-fs-streams-dropped-data.md)
- [A `node:http` server dropped an upload that it had accepted](node-server-dropped-an-accepted-upload.md)
- [`finished` resolved before a stream had written anything](node-streams-finished-before-their-writes.md)
- [Nodes ignored a corrected clock](nodes-ignored-a-corrected-clock.md)
- [Nodes used two copies of the store, under a green status](nodes-used-two-copies-of-the-store.md)
- [Metadata that was put back had all newer data deleted](old-metadata-had-newer-data-deleted.md)
- [Output that 0.4.0 had stored passed for that of a later failure](old-output-passed-for-a-later-failures.md)
- [One executor's bad mount was blamed on the store](one-executors-bad-mount-was-blamed-on-the-store.md)
- [One program's children stalled every question from its anchor](one-programs-children-stalled-an-anchors-questions.md)
- [One team could use up the leader's pools](one-team-used-up-the-leaders-pools.md)
- [Ordinary calls that the guests lacked](ordinary-calls-that-guests-lacked.md)
- [A call that 512 others had overtaken never reached its child](overtaken-call-never-reached-a-child.md)
- [Two packages got builds that give other results](packages-got-builds-with-other-results.md)
- [A paused anchor could deliver a resuming user's first request again](paused-anchor-delivered-a-first-request-again.md)
- [Pauses of single journal nodes added up in a metadata outage](pauses-of-journal-nodes-used-up-the-ledgers.md)
- [A request that was pipelined before a WebSocket's turned the anchor's pongs off](pipelined-request-turned-pongs-off.md)
- [A plain layer that was put on an executor's disk was accepted](planted-plain-layer-was-accepted.md)
- [A provider that skips events and numbers none is not caught](a-provider-skips-events-and-numbers-none.md)
- [A Python build packed whatever a link led to, and choked on Windows' files](python-build-followed-links-out.md)
- [Python connected to a closed port](python-connected-to-a-closed-port.md)
- [Python died of a reset that it catches natively](python-died-of-a-reset.md)
- [Python's and Go's paths were text](python-paths-were-text.md)
- [The Python template closed any request that had a body](python-template-dropped-a-webhook.md)
- [A Python thread that spins holds up all others](python-thread-that-spins.md)
- [Quotas and limits counted too little](quotas-counted-only-what-was-saved.md)
- [A refused effect went out under a new key](refused-effect-was-sent-under-a-new-key.md)
- [`replay` could not download a layer of over 1 GiB](replay-could-not-download-a-large-layer.md)
- [A replay ran out of native stack where its run had not](replay-ran-out-of-native-stack.md)
- [A rescue hid what new code had confirmed to servers](rescue-hid-what-new-code-had-confirmed.md)
- [The new rescue still lacked inputs that had been answered](rescue-lacked-answered-inputs.md)
- [A rescue from the last wait lacked the turns in the journal that was gone](rescue-skipped-the-journal-that-was-gone.md)
- [Rescues were refused, or lacked answered turns](rescue-took-chunks-for-turns.md)
- [A rescue lacked the turns after a fatal timer of under a second](rescue-lacked-turns-after-a-short-fatal-timer.md)
- [A paused rescue began within Go's panic, and answered nobody](paused-rescue-began-within-a-panic.md)
- [A rescue was refused after a long answer](rescue-was-refused-after-a-long-answer.md)
- [A restore erased the new cluster's quotas](restore-erased-quotas.md)
- [A restore merged quotas without a limit](restore-merged-quotas-without-limit.md)
- [`resume` waited for ever, or not long enough](resume-was-worse-than-none.md)
- [A refusal made half an answer whole](a-refusal-made-half-an-answer-whole.md)
- [Four gaps in resumed answers](four-gaps-in-resumed-answers.md)
- [Resumption differed from what providers do](resumption-differed-from-what-providers-do.md)
- [The client differed from the standard one in five small ways](the-client-differed-in-five-small-ways.md)
- [A resumed answer repeated events](resumed-answer-repeated-events.md)
- [Resumed answers were spliced, cut or reset](resumed-answer-was-spliced-cut-or-reset.md)
- [Resumed calls to the Python server of MCP hung, broke or ended early](resumed-calls-of-mcp-ended-wrongly.md)
- [The resuming client differed silently from the standard classes](resuming-client-differed-from-the-standard.md)
- [The resuming client took slowness for loss](resuming-client-took-slowness-for-loss.md)
- [A resuming request was carried out twice, or refused for no reason](resuming-request-was-repeated-or-refused.md)
- [Advice to move cost resuming users what a standard client kept](resuming-user-was-moved-out-of-its-connection.md)
- [A resuming user was spliced onto a restored history](resuming-user-was-spliced-onto-a-restored-history.md)
- [An anchor that no executor reached kept its resuming users, or gave them up](resuming-user-was-stuck-or-given-up-at-an-anchor.md)
- [A resuming user's last input was lost](resuming-users-last-input-was-lost.md)
- [`key retire` spoilt machine code that was in use](retire-spoilt-machine-code-in-use.md)
- [`key retire` dropped the key of a module that was about to be named](retire-took-the-key-of-an-unnamed-module.md)
- [A retried parent reached the child that its rescue had taken over](retried-parent-reached-its-rescues-child.md)
- [`retry` succeeded for programs that had failed again](retry-succeeded-for-programs-that-failed-again.md)
- [A roll missed a first call that began after a second](roll-missed-a-late-first-call.md)
- [A bad release took down every program of its app](roll-outran-its-failures.md)
- [A roll never passed three agents that awaited an approval](roll-never-passed-waiting-agents.md)
- [A roll trusted programs that had shown nothing](roll-trusted-programs-that-had-shown-nothing.md)
- [A rolling reboot of the metadata nodes passed for a copy](rolling-reboot-passed-for-a-copy.md)
- [A Node script that had its answer waited until the program had read its request](script-waited-for-its-request-to-be-read.md)
- [An SDK's repeat went out with its old key and a new rule's headers](sdks-repeat-had-its-old-key-and-new-headers.md)
- [Four seeds of the simulation stalled a user](seeds-that-stall.md)
- [A server's silent address hid its others](silent-address-hid-the-others.md)
- [The simulated store gave a large layer 256 bytes at a time](simulated-store-gave-a-large-layer-256-bytes-at-a-time.md)
- [Slow commits passed for an outage, and every command failed](slow-commits-passed-for-an-outage.md)
- [A slow listing was taken for a dead metadata node](slow-listing-was-taken-for-a-dead-server.md)
- [A metadata node could save a tree that it was still loading](snapshot-of-a-tree-that-was-being-loaded.md)
- [A sound cluster took itself for a copy](sound-cluster-took-itself-for-a-copy.md)
- [JavaScript's sources did not wait for their readers](sources-did-not-wait-for-their-readers.md)
- [SQLite was locked by a directory](sqlite-was-locked-by-a-directory.md)
- [State that no fork can have](state-that-no-fork-can-have.md)
- [A stop did not follow its program](stop-did-not-follow-its-program.md)
- [A stop or a trap dropped output that had been written](stop-dropped-written-output.md)
- [An anchor that stopped in good order failed calls to children](stopping-anchor-failed-calls-to-children.md)
- [A few stuck restores stopped the scrub](stuck-restores-stopped-the-scrub.md)
- [Under a new leader, a successor served before a witness was heard](successor-served-before-a-witness-was-heard.md)
- [The API differed from its reference](the-api-differed-from-its-reference.md)
- [The audit log missed changes, readings and refusals](the-audit-log-missed-changes-and-refusals.md)
- [A move, a full disk or a long sleep dropped a program's last good copy](the-last-good-copy-was-dropped.md)
- [A user who had just left made way before answers that nobody would fetch](the-oldest-connection-made-way.md)
- [The simulation excused too many stalls](the-simulation-excused-too-many-stalls.md)
- [Open ledgers with three copies of five were green](three-copies-of-five-were-green.md)
- [The tickets of a name with no program could not be revoked](tickets-of-a-name-with-no-program-could-not-be-revoked.md)
- [What Node.js does in a later turn came among JavaScript's ticks](ticks-overtook-later-turns.md)
- [JavaScript's ticks ran among its promises](ticks-ran-among-promises.md)
- [A timed-out call to a child could land after a later one](timed-out-call-to-a-child-comes-last.md)
- [A connection under TLS 1.2 went silent after 2^24 records](tls-1-2-connection-went-silent.md)
- [A TLS 1.2 key's use was counted anew after a handover](tls-keys-use-was-not-handed-over.md)
- [A socket never connected again, and `serve` mislabelled answers](typescript-socket-never-connected-again.md)
- [One upgrade crashed every executor, and others were tried without end](upgrade-crashed-every-executor.md)
- [An upgrade dropped the files of a TypeScript program of 0.3.0](upgrade-dropped-old-typescript-files.md)
- [An upgrade left the files ahead of the state](upgrade-left-files-ahead-of-the-state.md)
- [An upgrade outlived its command](upgrade-outlived-its-command.md)
- [Users of HTTP/1.0 got chunks](users-of-http-1-0-got-chunks.md)
- [Users waited for ever, though a sound executor reached their anchor](users-waited-beside-an-executor-that-reached-their-anchor.md)
- [What a rescue needed had one copy, and was given up](what-a-rescue-needed-had-one-copy.md)
- [What was known of an answer did not outlive its stream or its anchor](what-was-known-of-an-answer-was-forgotten.md)
- [Whole answers ended in an error under `resume`, and empty events were dropped](whole-answers-ended-in-an-error.md)
- [Workers starved behind their own I/O thread](workers-starved-behind-their-io-thread.md)
- [A zombie whose clock stood still could outlast its fence](zombie-with-a-stopped-clock-outlasted-its-fence.md)
- [A test's closed port took a connection](a-tests-closed-port-took-a-connection.md)
- [Three gaps of standbys with no base](three-gaps-of-standbys-with-no-base.md)
- [Five tests that level 4 and closed requests outdated](five-tests-that-level-4-and-closed-requests-outdated.md)
- [A message that waited for admission was lost to its guest's ping timeout](waiting-message-was-lost-to-a-ping-timeout.md)
- [A sleeper's test took its checkpoint too early](a-sleepers-test-took-its-checkpoint-too-early.md)
- [The simulation's guest answered before it was asked](the-simulations-guest-answered-before-it-was-asked.md)
- [The waiting message of a resuming user who left was lost](waiting-message-of-a-resuming-user-who-left-was-lost.md)
- [The tick stayed short on a full machine](the-tick-stayed-short-on-a-full-machine.md)
- [One gap in speech stalled it for a whole overload](speech-stalled-after-one-gap.md)
- [A 503 came late after a move, and never for a sleeper that was put away](a-503-came-late-or-never.md)
- [A resuming user's request that was cut passed its quota](a-cut-request-passed-its-quota.md)
- [Users who all connected at once were reset](users-who-came-at-once-were-reset.md)
- [A replaced anchor refused a call to a child](a-replaced-anchor-refused-a-call-to-a-child.md)
- [A deploy closed the way back](a-deploy-closed-the-way-back.md)
- [A rollout counted seven programs of six](a-rollout-counted-seven-of-six.md)
- [State that an upgrade did not see](state-that-an-upgrade-did-not-see.md)
- [The way back from an upgrade passed for a leak](the-way-back-from-an-upgrade-passed-for-a-leak.md)
- [Eviction zeroed a page after an eager restore](eviction-zeroed-a-page-after-an-eager-restore.md)
- [The overload benchmark filled its machine](the-overload-benchmark-filled-its-machine.md)
- [A Go program died with 256 waiting sockets](go-died-with-256-waiting-sockets.md)

## Since 0.5.0

- [64 waiting handlers stopped all of a program's alarms](waiting-handlers-stopped-all-alarms.md)
- [A Python build left out a folder in silence](a-python-build-left-out-a-folder.md)
- [A burst of closed requests lost its end](a-burst-of-closed-requests-lost-its-end.md)
- [A busy guest's request came after its timeout](a-busy-guests-request-came-after-its-timeout.md)
- [A canary brought back an old `[lifetime]`](a-canary-brought-back-an-old-lifetime.md)
- [A child sent two effects under its parent's key](a-child-forwarded-its-parents-key.md)
- [A child was refused an escaped path](a-child-was-refused-an-escaped-path.md)
- [A child's `not-sent` was passed on to its parent](a-childs-not-sent-was-passed-on.md)
- [A child's redirect led its parent out of that child](a-childs-redirect-left-the-child.md)
- [A closed port looked open under `tls://`](a-closed-port-looked-open-under-tls.md)
- [A closed request vanished on an idle connection](a-closed-request-vanished-on-an-idle-connection.md)
- [A closed upload that was answered early was cut after a minute](a-closed-upload-was-cut-after-a-minute.md)
- [A drain's longer deadline was ignored](a-longer-drain-deadline-was-ignored.md)
- [A dry run proposed to drop a conversation](a-dry-run-proposed-to-drop-a-conversation.md)
- [A feed that was cut ended cleanly, because it had said `[DONE]` earlier](a-feed-ended-cleanly-after-an-earlier-done.md)
- [A forwarded count of retries got a 424](a-forwarded-retry-count-got-a-424.md)
- [A full child held up its parent, and the parent's users](a-full-child-held-up-its-parent.md)
- [A guest's refusal could forge lines in a terminal](a-refusal-could-forge-lines.md)
- [A listing of turns took gigabytes](a-listing-took-gigabytes.md)
- [A long sleeper's user waited only two minutes of an outage](a-long-sleepers-user-waited-only-two-minutes.md)
- [A paused anchor could outlast a program's memory of names](a-paused-anchor-outlasted-a-programs-names.md)
- [A plain `rewind` dropped an answered request of a program that had failed under 0.4.0](a-plain-rewind-dropped-an-answered-request-of-an-old-journal.md)
- [A plain layer of 0.3.0 could be forged on an executor's disk](a-plain-layer-could-be-forged.md)
- [A plain rewind dropped a file that `cp` had confirmed](a-plain-rewind-dropped-a-copied-file.md)
- [A program saw half of a file that `cp` was writing](a-program-saw-half-a-copied-file.md)
- [A redirect after a lost attempt paid twice](a-redirect-after-a-lost-attempt-paid-twice.md)
- [A redirect to another program's ticket stayed with the first](a-redirect-to-another-programs-ticket-stayed.md)
- [A refused upgrade had reached the agent's own routes](a-refused-upgrade-reached-the-agents-routes.md)
- [A repeated call undid a rewind](a-repeated-call-undid-a-rewind.md)
- [A replay that was cut passed for new events](a-replay-that-was-cut-passed-for-new-events.md)
- [A request was carried out after its drain had said 503](a-drains-503-was-carried-out.md)
- [A restore could not be run again after its longest step had begun](a-restore-could-not-be-run-again.md)
- [A restored backup went on with its rollout](a-restored-backup-went-on-with-its-rollout.md)
- [A restored program's alarm fired before `release`](a-restored-alarm-fired-before-release.md)
- [A resumed answer ended cleanly without its last event](a-resumed-answer-ended-without-its-last-event.md)
- [A resumed call of MCP ended with the response to another](a-call-of-mcp-ended-with-anothers-response.md)
- [A rewritten path reached the state handler](a-rewritten-path-reached-the-state-handler.md)
- [A rollback kept the bad release's limits](a-rollback-kept-the-bad-releases-limits.md)
- [A rollback of a leak went one program at a time](a-rollback-of-a-leak-went-one-at-a-time.md)
- [A rollback ran the fatal code again](a-rollback-ran-the-fatal-code-again.md)
- [A seal ignored what the leader knew, and programs stepped back in silence](a-seal-ignored-what-the-leader-knew.md)
- [A second failover started a sleeper's timers again](a-second-failover-restarted-a-sleepers-timers.md)
- [A secret URL dropped a parameter named `ticket`](a-secret-url-dropped-a-parameter-named-ticket.md)
- [A short token went into the audit log, and a flood emptied it](a-short-token-or-a-flood-spoilt-the-audit-log.md)
- [A snapshot of a stopped cluster got custody on other volumes and machines](a-snapshot-on-other-volumes-got-custody.md)
- [A takeover's call paused the old code](a-takeovers-call-paused-the-old-code.md)
- [A threaded Python program outlived its `[lifetime]`](python-threads-outlived-their-lifetime.md)
- [A timer that had called within another turn ran again after a rewind](a-timer-within-a-turn-ran-again-unpaused.md)
- [A user's text hung the API](a-users-text-hung-the-api.md)
- [A waiting `fetch` gave up at its second lost socket](a-waiting-fetch-gave-up-at-its-second-socket.md)
- [After a burst of starts, some programs had two standbys while others had none](first-heaps-waited-behind-second-ones.md)
- [After a rewind, new requests were refused, and some then ran](a-rewind-refused-new-requests.md)
- [An interrupted `cp` kept its file's room for good](an-interrupted-cp-kept-its-room.md)
- [An upgrade abandoned a file's buffer, and work in a `then`](an-upgrade-abandoned-buffers-and-callbacks.md)
- [An upgrade left out new keys and fields](an-upgrade-left-out-new-keys-and-fields.md)
- [An upgrade matched by value and position](an-upgrade-matched-by-value-and-position.md)
- [An upgrade parted views of one buffer, and thawed frozen objects](an-upgrade-parted-views-and-thawed-objects.md)
- [An upgrade poured a variable into a second copy of its module](an-upgrade-ran-a-module-twice.md)
- [An upgrade poured state into a constant](an-upgrade-poured-state-into-a-constant.md)
- [An upgrade reset what did not begin empty](an-upgrade-reset-what-did-not-begin-empty.md)
- [An upgrade set `performance.now()` back](an-upgrade-set-performance-now-back.md)
- [Commands undid each other](commands-undid-each-other.md)
- [Corners of Node's and Python's libraries](corners-of-nodes-and-pythons-libraries.md)
- [Every TypeScript module was the main one](every-typescript-module-was-main.md)
- [Half an event was forgotten, and a 204 then ended the answer](half-an-event-was-forgotten.md)
- [Journal and store nodes believed a server of any role](bookies-believed-any-role.md)
- [Model SDKs repeated a drain's 502](sdks-repeated-a-drains-502.md)
- [One deep path in an upload took gigabytes](a-deep-path-took-gigabytes.md)
- [One flipped bit on an executor's disk changed a running program](a-flipped-bit-changed-a-running-program.md)
- [One team's replays shut out the others, and filled executors](one-teams-replays-shut-out-the-others.md)
- [Programs that no section could upgrade](programs-that-no-section-could-upgrade.md)
- [Python took every user for localhost](python-took-every-user-for-localhost.md)
- [Raw output that had no anchor yet was dropped at a trap](raw-output-with-no-anchor-was-dropped-at-a-trap.md)
- [Revisions' numbers stood in for code](revisions-numbers-stood-in-for-code.md)
- [Slips in the input of secrets and tokens](secrets-and-tokens-took-slips.md)
- [The dashboard named no revisions](the-dashboard-named-no-revisions.md)
- [The fork that `cp` advised took a failed program's children](a-fork-for-files-took-the-children.md)
- [The store lost a history under a green `status`](the-store-lost-a-history-under-a-green-status.md)
- [TypeScript's `sort` reversed ties](typescripts-sort-reversed-ties.md)
- [Under `strict`, requests that followed each other shared a turn](strict-requests-shared-a-turn.md)
- [Ways back were gone within their day, and listed turns could not be reached](ways-back-were-gone-within-their-day.md)
- [What a rewind left had no owner](what-a-rewind-left-had-no-owner.md)
- [`[lifetime]` deleted a program that had alarms](lifetime-deleted-a-program-with-alarms.md)
- [`cp` confirmed a file with a hole, after a rewind](cp-confirmed-a-file-with-a-hole.md)
- [`cp` out replaced a device, a pipe or a link with a plain file](cp-replaced-devices-and-links.md)
- [`drain` returned early under a new leader](a-drain-returned-early-under-a-new-leader.md)
- [`fetch` gave a 401 for a request that had run](a-401-for-a-request-that-had-run.md)
- [`logs --follow` skipped output after a rewind](logs-skipped-output-after-a-rewind.md)
- [`retry` was refused though a holder had a later chain](a-retry-was-refused-beside-a-later-chain.md)
- [`rewind --before upgrade` hid the calls from before an earlier rewind](a-second-rewind-hid-calls.md)
- [`rewind` called a failing program running, and `trace` named the wrong revision](two-wrong-reports-of-rewind-and-trace.md)
- [`rewind` refused a turn that an earlier one had left behind](a-turn-that-was-left-behind-could-not-be-returned-to.md)
- [`trace` left out the newest turns during a failover, and named none as missing](trace-omitted-the-newest-turns-in-a-failover.md)
- [`trace` showed secrets](trace-showed-secrets.md)
- [`trace` still called kept turns lost](trace-lost-the-race-with-a-merge-twice.md)
- [Python's write, drain and close counted as giving up](a-drain-in-asyncio-counted-as-giving-up.md)
- [`rm` of a rewound program hung](rm-hung-on-a-sleeping-left-fork.md)
- [An upgrade broke a `cp` that was under way, and its room was lost](an-upgrade-broke-a-cp-that-was-under-way.md)
- [A kept dict lost the keys that were made at the start](a-kept-dict-lost-the-keys-of-its-start.md)
- [A removed key came back from a file](a-removed-key-came-back-from-a-file.md)
- [A large table with a removed key could not be upgraded](a-large-table-with-a-removed-key-was-refused.md)
- [Keys moved from one item of a kept list to another](keys-moved-between-the-items-of-a-list.md)
- [A dry run proposed to drop a server that held the conversation](a-dry-run-dropped-what-was-stored-on-a-server.md)
- [The copy at the start ended two kinds of program](the-copy-at-the-start-ended-programs.md)
- [An upgrade resets Express's `app.locals`](an-upgrade-resets-express-locals.md)
- [A sum that began as `0` is refused in its first upgrade from 0.5.0](a-sum-that-began-as-0-is-refused-from-0.5.0.md)
- [A way back is lost if its checkpoint is damaged just before the upgrade](a-way-back-is-lost-with-a-damaged-checkpoint.md)
- [No large file could be copied into a paused program](cp-into-a-paused-program-failed.md)
- [A `connect` that was given up kept its stream](a-connect-that-was-given-up-kept-its-stream.md)
- [A failover cost more with every kept point](a-failover-cost-more-with-every-kept-point.md)
- [`[lifetime] idle` removed a paused rescue](a-lifetime-removed-a-paused-rescue.md)
- [A Python build with a Rust extension failed under `make -j4`](a-python-build-failed-under-parallel-make.md)
- [A refused repeat said `not-sent` of a call that had been sent](a-refused-repeat-said-not-sent.md)
- [The client sent a `Request`'s stream again after a redirect](a-requests-stream-was-sent-again.md)
- [A rollback accepted the loss of a program's records](a-rollback-accepted-lost-records.md)
- [A simulated faulty processor shared its machine code](a-simulated-faulty-processor-shared-its-code.md)
- [A slow disk or core made a fourth copy of a heap](a-slow-disk-made-a-fourth-copy-of-a-heap.md)
- [A slow machine kept turns waiting for 27 s](a-slow-machine-kept-turns-waiting-for-27-s.md)
- [A web stream's `read` settled late](a-streams-read-settled-late.md)
- [A write overtook those that waited for a stream to open](a-write-overtook-those-that-waited.md)
- [`claim-store` lifted the bar of a store whose disk was not mounted](claim-store-lifted-the-bar-of-an-unmounted-store.md)
- [After a failover or a move, each program with a history read its old log by itself](each-victim-read-the-whole-lost-log.md)
- [Moves for load kept slow executors from being evicted](moves-for-load-kept-slow-executors-from-being-evicted.md)
- [Paused rescues had dead ends](paused-rescues-had-dead-ends.md)
- [Python's `shutdown(1)` shut the wrong half](python-shut-the-wrong-half.md)
- [A rescue lacked a turn that was answered just before a fatal timer](rescue-lacked-a-turn-before-a-fatal-timer.md)
- [Two new seeds that failed among the changes for speed](seeds-that-failed-among-the-changes-for-speed.md)
- [`std::stoi` of a word ended a Python program](stoi-ended-a-python-program.md)
- [The deleter compared every key with every layer](the-deleter-compared-every-key-with-every-layer.md)
- [The first executor back from an outage got every program](the-first-executor-back-got-every-program.md)
- [The line of restores could clog](the-line-of-restores-could-clog.md)
- [The metadata store did not recover from overload](the-metadata-store-did-not-recover-from-overload.md)
- [`trace` showed three more forms of a secret](trace-showed-three-more-forms-of-a-secret.md)
- [The dashboard forgot where a rollback was to go](the-dashboard-forgot-where-a-rollback-was-to-go.md)
- [A 503 came after 5.5 s](a-503-came-after-5-5-s.md)
- [A cluster hung as it started on a busy machine](a-cluster-hung-as-it-started-on-a-busy-machine.md)
- [A flooded program stalled its users](a-flooded-program-stalled-its-users.md)
- [A fork or a rewind stored its whole interpreter](a-fork-stored-its-interpreter.md)
- [A key was retired under an absent executor](a-key-was-retired-under-an-absent-executor.md)
- [A project's files were counted once for each program](a-projects-files-were-counted-for-each-program.md)
- [A release that exited with 0 could not be rolled back](a-release-that-exited-with-0-could-not-be-rolled-back.md)
- [A return to a discarded life ran its timer again](a-return-to-a-discarded-life-ran-its-timer-again.md)
- [A rewind straight after a rewind dropped a turn without naming it](a-rewind-after-a-rewind-dropped-a-turn-unnamed.md)
- [A rollback revived a program that had failed before the release](a-rollback-revived-a-program-that-had-failed-before.md)
- [A rollback skipped a revision whose jobs had finished](a-rollback-skipped-a-revision-whose-jobs-had-finished.md)
- [A sleeper claimed its whole workspace, and was never woken](a-sleeper-claimed-its-whole-workspace.md)
- [A strict program paid a sync for each reading of its clock](a-strict-program-paid-a-sync-for-each-reading.md)
- [An executor's key made an administrator](an-executors-key-made-an-administrator.md)
- [An outage of the journal used up an exited program's wait for its users](an-outage-used-up-an-exits-wait.md)
- [A failure that was undone kept an old key from being retired](an-undone-failure-kept-an-old-key.md)
- [An upgrade abandoned a debounced function](an-upgrade-abandoned-a-debounced-function.md)
- [An upgrade gave values that the new code never has](an-upgrade-gave-values-that-the-new-code-never-has.md)
- [An upgrade lost what no variable held](an-upgrade-lost-what-no-variable-held.md)
- [An upgrade without new code did not make `NAME-left-N` an ordinary fork](an-upgrade-without-new-code-left-a-fork-owned.md)
- [Go gave a request up without looking for its answer](go-gave-a-request-up-without-looking.md)
- [Going back gave a program a rule that had been withdrawn](going-back-gave-back-a-withdrawn-rule.md)
- [A removed program's files waited behind a sweep](leftovers-waited-behind-a-sweep.md)
- [A program's limits decided which revision it was taken to have](limits-decided-which-revision-a-program-had.md)
- [A `POST` that had been carried out came back as `not-sent`](not-sent-after-a-redirect.md)
- [Races ignored who had a program's files](races-ignored-who-had-the-files.md)
- [The first executor back took more than fit, and then kept more than it could wake](the-first-executor-back-kept-more-than-it-could-wake.md)
- [The step from 0.5.0 rewound a program by itself](the-step-from-0.5.0-rewound-a-program.md)
- [What commands did not say of an end, a rollback and an upgrade](three-things-that-commands-did-not-say.md)
- [`trace` forgot the secrets of former children](trace-forgot-the-secrets-of-former-children.md)
- [Waking sleepers overfilled memory, and programs in use were stopped](waking-sleepers-overfilled-memory.md)
- [The fleet stopped after the loss of a rack](the-fleet-stopped-after-the-loss-of-a-rack.md)
