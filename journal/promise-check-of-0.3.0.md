# The promise check of 0.3.0

Everything that Driftwood's documents promise, how a breach looks from outside, and what an independent check last found.
Numbers 1 to 20 are those of [Guarantees](../docs/guarantees.md), which names the tests that `make test` runs for them.

## How it was checked

Every node was a process of its own, on one shared and often overloaded machine. The checkers are not part of this repository.

- **Storms.** For four minutes, 40 Go programs served users, a model and tools, and put every output on a hash chain. Meanwhile nodes and
  workers were killed, paused, drained and rebooted, disks were emptied, rolled back and corrupted, and commands ran. Each storm had a new seed.
- **Changes** (16 to 18, 39 and 40). Programs were upgraded and forked, anchors replaced and children started, all at once, under streaming users,
  while executors, workers and the leader were killed and paused. Three runs, with 94 faults, made 366 upgrades, 237 that had to fail, 1,089 forks, 215 replacements and 245 children.
  They found no breach of those promises, and three lesser bugs that have since been fixed. Another checker repeated that, with TLS to users: 206 faults at fc73ed3, and 41 at d19fcb8.
  Those runs made 606 upgrades, 408 that had to fail, 1,290 forks, 312 replacements and 775 children, with no breach. They killed no anchor and cut no network.
- **Partitions.** Each round cut a node or a rack off for up to 15 s, under streaming users, while executors were killed and programs moved.
  556 rounds held: 376 before f83cabe (worst recorded stall 25.5 s, at caca8b9), 102 from there to 27faf8c (16.0 s), 19 at cbd7e26 (10.6 s), 24 at d19fcb8 (6.5 s), 17 at aa3461f (9.6 s), and 18 at 1eb5a11 (12.1 s).
- **Racks.** At 8832705, two racks lost their executors and disks five times. The slowest answer took 3.5 s with 60 programs of 5,981 MiB in all, and 3.1 s with 400 small ones.
- **Python and TypeScript.** Six programs in each streamed, called tools and slept for three minutes, while nodes were killed and paused. At f83cabe that was 91 faults, 227 moves and 33,768 outputs, with no breach.
  Since then the lab's `chaos` has done it, and `audit.py` has judged its record too; both are in this repository. They found no breach in 442 faults and 300,896 events at 24cfa46 and 27faf8c (worst stall 6.1 s),
  in 204 faults and 154,466 events at cbd7e26 (3.9 s), in 142 faults and 126,855 events at d19fcb8 (5.5 s), or in 212 faults and 154,843 events at aa3461f (3.6 s). At 27faf8c one `migrate` was refused while every copy of a layer had been deleted from the store, and the program ran on where it was.
- **Aimed experiments,** one for each bug that reading the code had suggested, and one for each promise that storms do not touch. Of the 103 for bugs, 101 held at f83cabe, and the same 101 at 24cfa46, 27faf8c, cbd7e26, d19fcb8 and aa3461f.
  The other two showed known issues each time: a power cut needs every node, and a failover begins a long computation again. At caca8b9 the power cut failed too, as did a failover that waits for a journal node.
  At cbd7e26 one of the 101, a store node's dead disk, first gave no verdict: its simulated disk refused direct I/O before any fault, so `status` was rightly not green. It held once that disk was mended.
  Fifteen had to be adapted, most of them because the stores now use TLS. One is looser: NumPy's may end in `OverflowError`.
  Whether a known issue shows depends on timing and size, so none is closed by having held.
  At 9fc98d0, 56 of those for bugs ran again, the fifteen among them, and all held. The two for known issues were not run.
  The experiments for 1c, 3c, 7d, 13a to 13c, 15b, 17c, 27 and 30 to 37 were written anew for that commit, and held there and at aa3461f.
  At fc73ed3, two new ones broke 24: [a silent name server](bugs/silent-name-server-stalled-the-metadata-nodes.md) and [an unusual name for 127.0.0.1](bugs/reverse-name-was-expected-in-certificates.md). Both held at d19fcb8.

| Commit | Storms | On replicated stores | Failed | Faults | Moves | Outputs | Effects | Worst stall |
|---|---|---|---|---|---|---|---|---|
| 2311dc8 | 5 | 4 | 2 | 899 | 2,209 | 2,033,635 | 22,980 | 9.5 s |
| 1a8c397 | 2 | 1 | 1 | 384 | 1,210 | 979,390 | 4,020 | 5.8 s |
| 5dccad8 | 1 | 1 | 0 | 313 | 523 | 524,845 | 9,133 | 7.3 s |
| da7b983 | 2 | 2 | 0 | 535 | 1,343 | 1,323,040 | 10,427 | 14.8 s |
| c3cdb57 | 2 | 2 | 0 | 521 | 1,081 | 866,896 | 14,652 | 6.6 s |
| 86b05fc | 1 | 1 | 0 | 320 | 767 | 754,201 | 3,109 | 14.6 s |
| 7ac4f40 | 2 | 2 | 0 | 519 | 1,061 | 1,420,196 | 11,918 | 12.1 s |
| 327e581 | 1 | 1 | 0 | 294 | 631 | 500,065 | 8,657 | 5.2 s |
| b3d8b5b | 1 | 1 | 0 | 278 | 524 | 596,651 | 10,424 | 4.6 s |
| 3a3d661 | 1 | 0 | 0 | 368 | 844 | 552,893 | 9,658 | 5.7 s |
| da78885 | 1 | 1 | 0 | 374 | 1,033 | 974,382 | 4,081 | 4.3 s |
| 8832705 | 9 | 8 | 0 | 2,416 | 5,689 | 6,772,426 | 64,421 | 13.3 s |
| caca8b9 | 9 | 8 | 3 | 2,414 | 5,259 | 5,951,581 | 65,132 | 37.7 s |
| fb9074d | 1 | 1 | 0 | 189 | 360 | 411,409 | 7,039 | 10.0 s |
| f83cabe | 5 | 4 | 0 | 1,408 | 3,244 | 3,351,647 | 33,893 | 18.5 s |
| 24cfa46 | 6 | 5 | 0 | 1,862 | 4,730 | 4,542,950 | 41,827 | 11.9 s |
| 27faf8c | 6 | 5 | 0 | 1,845 | 4,975 | 4,614,653 | 42,464 | 8.6 s |
| cbd7e26 | 5 | 4 | 0 | 1,609 | 4,196 | 3,199,450 | 33,845 | 12.1 s |
| fc73ed3 | 2 | 2 | 1 | 557 | 1,102 | 1,543,008 | 6,311 | 11.7 s |
| d1f5210 | 2 | 2 | 0 | 600 | 961 | 1,219,566 | 11,712 | 6.4 s |
| d19fcb8 | 5 | 4 | 0 | 1,507 | 3,496 | 3,839,381 | 39,355 | 5.0 s |
| 9fc98d0 | 2 | 2 | 0 | 554 | 2,150 | 2,362,001 | 17,924 | 11.1 s |
| aa3461f | 5 | 4 | 0 | 1,543 | 5,795 | 5,550,600 | 52,985 | 25.3 s |
| 1eb5a11 | 5 | 4 | 0 | 1,400 | 5,748 | 5,582,106 | 53,318 | 11.8 s |
| All | 81 | 69 | 7 | 22,709 | 58,931 | 59,466,972 | 579,285 | 37.7 s |

The storms at 8832705, at caca8b9, from f83cabe to cbd7e26, and from d19fcb8 on included power cuts and TLS. From caca8b9 on, most clusters had their files in memory.
cbd7e26 undid the changes to audits that 24cfa46 and 27faf8c had made.
The check of fb9074d was broken off, with no breach, when the simulation found two bugs in it. The seven failures were these:

- **Three: a deadlock** of the store nodes, when every program was restored at once. 70d9e36 fixed it.
- **One: a reset request** (8b), by an anchor that had been paused for 12 s. e1a1bc1 fixed it. The experiment that reset 50 connections of 50 at caca8b9 resets none at f83cabe.
- **One: a refused `start`** (26), [while the last executor was joining again](bugs/start-fails-while-the-last-executor-rejoins.md). That is fixed.
- **Two: overload** (8a), which is a known issue. They ran in the same minute on the same 14 cores, beside other clusters, at a load average of 250 to 540. Five waits lasted from 31 to 38 s.
  None of those programs was moved or hit by a fault during its wait, and no executor was evicted. Every executor reported itself overloaded, and in one storm the median time to load a program was 563 ms in place of 10 to 26.
  The waits were for whole requests or retried effects: no streamed message took over 27 s. That the guests waited for a core is inferred. Forty busy loops on a small cluster's two cores made a stall of only 6 s.

The counts leave out runs that were broken off, and those that the machine spoilt. Six storms at 8832705 found no free ports. At caca8b9 its disk filled up, and syncs took over a second: in one storm
users waited for 155 s, a command failed and a connection closed, and in two runs of partitions the metadata nodes had no quorum for over three minutes. A third run ended before its first fault, in the minute of that
overload: a metadata node missed its limit of 1 s, no quorum lasted for the next 45 s, and `deploy` failed. At fb9074d, two experiments' clusters did not come up in time, at a load average of over 400. Both ran at f83cabe.

**The last whole check was of aa3461f,** at a load average that passed 220 on 32 cores. It did not repeat the runs of changes, nor the experiments for promises whose latest result below is older.
Its worst stall came on the embedded stores, when four executors of five failed within seconds and the fifth had to restore their programs. That user waited 34.2 s in all, the first 9 s in a riot of faults that counts as an outage.
Another waited 47.0 s across a power cut of 35 s. In the storms, no metadata or journal node ended by itself, and each report of damage followed a flipped bit or a power cut.
The check of 9fc98d0 was a partial one: two storms and the experiments above.

**Part of it was repeated at 1eb5a11,** after two more fixes, at a load average that passed 350: the five storms, the partitions, and 56 of the experiments for bugs.
Of those, 53 held, and three gave no verdict because their Python guests could not be built without a network. The other experiments, the two for known issues among them, and `chaos` were not repeated,
so the table of promises is still that of the whole check. In one storm, `status` took 109 s to turn green: it said that two journal nodes had two ledgers left to check. No user waited for that, and the cause was not found.
A review of 1eb5a11 broke 8a in a test of one executor: if an anchor is cut off for 10 to 16 s and then has only short links, an effect leaves it after 31 to 37 s. That is 3.5 s later than before that commit.
[It has been fixed](bugs/effect-left-an-anchor-too-soon.md), by the only change to the product since 1eb5a11. No storm or experiment has run on that change.

**The simulation** played 84,150 new seeds from a53e680 on. Of those, 13,600 were on builds with changes to audits that were later undone, 6,600 at d19fcb8, 2,000 at aa3461f, 1,500 at 1eb5a11 and 3,500 on the last change. Seven failed, the last of them at aa3461f. Shortly before, two had failed in a run whose record was lost, so it is not known whether they were of these kinds.

| Seed | What happened | |
|---|---|---|
| 30011281 | [A program was lost](bugs/layer-went-bad-after-it-was-verified.md), when a drain, a corrupt layer and a power cut came together. | Fixed where its owner's cache has room |
| 30034131 | [A standby made a wrong copy of a layer.](bugs/standby-makes-a-wrong-copy-of-a-base.md) | Fixed |
| 30017895 | [A paused anchor failed a dial.](bugs/paused-anchor-fails-its-dials.md) | Fixed |
| 30033822 | [A user waited for a one-way partition to end.](bugs/unheard-anchor-draws-every-program.md) | Fixed |
| 30049689 | [A repair waited for a disk that hung.](bugs/audit-waits-for-a-hung-disk.md) | Fixed at the third attempt; audits that only verify still wait |
| 43010248 | [A program stayed out of its anchor's reach.](bugs/program-moves-out-of-its-anchors-reach.md) | Fixed, unless the anchor has lost the leader too |
| 49001646 | [An effect was sent again too soon,](bugs/effect-left-an-anchor-too-soon.md) with its key. Guarantee 7 allows that, but the simulation's stricter rule does not. | Fixed |

Random faults found few of the known bugs, so **"held" means only that they found none.** A promise with a link in the last column is
broken: each link is the test of a [known issue](../docs/known-issues.md). Storms cut no network, fill no disk, skew no clock and run no hostile guest.

## The promises

| # | Promise | A breach | Latest result | Broken by |
|---|---|---|---|---|
| 1a | No byte, close, connection or effect leaves before its causes are synced on a quorum. | After a crash, a peer holds output that the program no longer knows of. | Held at aa3461f |  |
| 1b | What was synced outlives a power cut of the whole cluster. | After every node restarts without its unsynced writes, a program has forgotten what it said. | Held at aa3461f, for one cut of every node but the anchors |  |
| 1c | `logs`, checkpoints and drafts wait for the journal as output does. | A line of `logs` that the program's later past lacks. | Held at aa3461f, for `logs` |  |
| 2a | Clocks, timers, entropy, bytes, readiness and results are journaled before the guest sees them. | The guest echoes such a value, crashes, and then has another. | Held at aa3461f |  |
| 2b | With `journal = "strict"` they are synced first. | As 2a, or a strict program starves. | Held at aa3461f: the order itself does not show from outside |  |
| 3a | A resumed program has the same heap, globals, tables and locals, with no recovery code. | Its heap's hash changes, or it gets an error from a move. | Held at aa3461f, in Go, Python and TypeScript |  |
| 3b | It never contradicts what any peer saw. | User, model and tool see outputs that are not of one history. | Held at aa3461f |  |
| 3c | A module that cannot be replayed is refused at `deploy`. | It deploys, and later diverges. | Held at aa3461f: shared memory, atomics and threads |  |
| 4a | A replay that diverges is revoked, and reported with program, epoch and position. | Output off the old history, no report, or a report with no damage behind it. | Held at d19fcb8: two divergences were caused, and storms had no false report |  |
| 4b | It is tried again from the checkpoint before. Then it is `diverged`, keeps its state, and its connections close with an error. | A crash loop, a fresh start, a clean close, or `diverged` while a good copy exists. | Held at d19fcb8: both ended `diverged`; no fallback could have helped |  |
| 4c | A corrupt checkpoint, draft or record is never run. | After a bit is flipped, the heap's hash changes or the guest traps. | Held at aa3461f |  |
| 5a | Bytes arrive once and in order, both ways, on users', models' and raw connections. | A numbered message is missing, repeated or changed. | Held at aa3461f |  |
| 5b | So do closes, and all that was written before them. | The last bytes are missing before a clean end. | Held at aa3461f |  |
| 5c | That includes crashes during replay, checkpoint and hand-over. | As 5a, with a second fault inside the first one's recovery. | Held at aa3461f |  |
| 6 | One incarnation at most makes progress, whatever its clock says. | After a paused executor wakes, two values at one place in the history. | Held at aa3461f: clocks were not skewed |  |
| 7a | An effect has one key, which no other effect has. | No key, two keys, or a shared key. | Held at aa3461f | [1](../crates/runtime/tests/runtime/effects.rs) |
| 7b | Its method, target, headers and body never change. | One key with two contents. | Held at aa3461f |  |
| 7c | It happens at least once and at most 8 times, or at most once with `retry = "never"`. The guest sees one result. | It never arrives, or too often, or the guest sees a result that the server did not give. | Held at aa3461f |  |
| 7d | "Not sent" is said only if no attempt can have arrived. | The server has a request that the guest was told was not sent. | Held at aa3461f: a dropped request, and two whose anchor and executor died |  |
| 8a | A failover stalls a connection for 30 s at most, even if a rack is lost. | A message is over 30 s late while every quorum is up. | **Broken at aa3461f** by a long computation (43 s). It held in storms and partitions there, but not under overload at caca8b9 | [1](../crates/simulation/tests/seeds.rs) [2](bugs/turn-waits-for-a-silent-anchor.md) [3](../known-issues/fixed/failover_during_a_store_outage_replays_little_of_it.py) [4](../known-issues/drafts_fall_behind_on_a_starved_core_in_a_store_outage.py) [5](../known-issues/fixed/overloaded_executor_is_evicted.py) [6](../crates/runtime/tests/runtime/replay.rs) |
| 8b | No connection is reset while its anchor lives. | A peer sees a close, or the guest an error, and no anchor died. | Held at aa3461f. It was broken at caca8b9 |  |
| 8c | Clients' pings are answered meanwhile. | A pong takes over 20 s. | Held at aa3461f | [1](../known-issues/ping_behind_a_large_message_is_not_answered_in_a_stall.py) |
| 8d | Driftwood waits only while it has no quorum, says so, and loses nothing. | A reset or a green status during the outage, or no recovery after it. | **Broken at aa3461f:** after a power cut, two nodes of three are not enough. It held in storms | [1](../known-issues/power_cut_needs_every_journal_and_metadata_node.py) |
| 9a | An anchor's death is an error to its peers and to the guest, never a clean end. | Close code 1000, or a cut answer that is taken for whole. | Held at d19fcb8 |  |
| 9b | Other anchors' connections are untouched, and the program keeps its URLs. | Another connection closes, or no URL works for 30 s. | Held at d19fcb8 |  |
| 10a | Losing one journal, metadata, store or controller node, with its disk, loses nothing. | Any other breach, during that loss or after each node was emptied in turn. | Held at aa3461f |  |
| 10b | A node with an old or empty disk catches up before it votes or answers. | Confirmed output, programs or secrets vanish after a disk was put back. | Held at aa3461f |  |
| 10c | No good copy is dropped while the others are unsound or missing. | A program is lost though one copy was good when the last fault began. | Held at d19fcb8: one store node was damaged at a time |  |
| 10d | Lost redundancy is reported, and restored with no operator. | `status` is green during the loss, or never again after it. | Held at aa3461f | [1](../crates/executor/src/audit.rs) [2](../crates/executor/src/layers.rs) [3](../crates/driftwood/tests/journal_nodes/java.rs) |
| 11a | Recovery time, memory and disk use do not grow with age. | Any of them rises under steady load. | Recovery time held for 40 minutes at fc73ed3. [Some nodes' memory still rose](bugs/the-first-list.md#still-open), so the rest is not shown |  |
| 11b | Removing a program deletes its data. | Its files or objects remain. | Held at d19fcb8, for files on executors and store nodes |  |
| 12a | Monotonic time never goes back. Timers fire once, and never early. | Clock readings fall, or a timer is early, doubled or lost. | Held at aa3461f |  |
| 12b | No two programs or incarnations draw the same entropy. | Two equal draws. | Held at aa3461f |  |
| 13a | A guest reaches only what its manifest grants, and never sees another's bytes or secrets, or any URL. | A connection to an unlisted address, or a credential in its memory. | Held at aa3461f: unlisted hosts, files, and its own URL |  |
| 13b | One that spins, traps, floods or allocates without end harms no neighbour, and can be stopped. | A neighbour stalls or moves, a node dies, or `stop` hangs. | Held at aa3461f: ten that spin, flood or allocate |  |
| 13c | A trap, a lack of memory or an error exit makes it `failed`, and it is not retried for ever. | A crash loop, or no evidence for `inspect`. | Held at aa3461f: an exit code, a panic, a trap and a lack of memory |  |
| 13d | A program fails only for its own conduct. | A sound guest ends `failed` or `diverged`. | Held at aa3461f | [1](../crates/controller/src/cluster/tests/slow_audits.rs) |
| 14 | Bad input gets a clear error, crashes no node and loses nothing. | A node exits, panics or hangs, or accepts the input. | Held at aa3461f: flipped bits only |  |
| 15a | Once `drain` of an executor returns, killing it stalls nobody. | A program is still there, or `drain` never returns. | Held at aa3461f |  |
| 15b | A draining anchor takes no new users, and closes the rest with 1012 at its deadline. | A new user gets in, or sees another code. | Held at aa3461f |  |
| 16a | An upgrade is all or nothing. Name, URLs and WebSockets stay, and each message is handled once. | A close, a message lost or handled twice, lost state, or old code after a success. | Held at d19fcb8 |  |
| 16b | If the new code traps or refuses the state, the old goes on. No effect key is used again. | Such code answers a user, or one key has two bodies. | Held at d19fcb8 |  |
| 17a | A fork has its parent's past, and none of its connections, effects, keys, URLs or entropy. | It lacks what its parent had said, or both use one key or draw the same bytes. | Held at d19fcb8: running, sleeping and failed parents |  |
| 17b | Removing either never harms the other. | A fork cannot be restored once its parent is gone. | Held at d19fcb8 |  |
| 17c | A fork of a failed program goes on from before the fatal input. | It fails too, or omits an effect that may have been sent. | Held at aa3461f: five failures, one of them just after an effect |  |
| 18a | Replacing an anchor's binary or certificate closes no connection. | Any close, gap or duplicate. | Held at d19fcb8, with TLS to users and new certificates |  |
| 18b | If the new process fails, the old one goes on, and the command says which happened. | A connection closes, or the command's answer is wrong. | Held at d19fcb8: 12 replacements that had to fail |  |
| 19a | Each release continues the programs of the one before, and is rolled out node by node. | Any other breach while nodes restart in turn. | Held at d19fcb8: every node, from fc73ed3 and back, and on to a made-up next level. There is only one release |  |
| 19b | State that a node cannot read is refused, and left as it is. | It is changed, deleted or called corrupt. | Held at d19fcb8: 27 refusals changed nothing that was there, but an empty file and two sockets were added |  |
| 20 | `status` is green only if every program is well and has all its copies, and every node is up. | Green while a node is dead, or a fault that is safe after green loses something. | Held at aa3461f |  |
| 21 | Killing, pausing, cutting off or restarting a node may cost time, but never a right answer. | Any wrong byte, result, verdict or answer to a command. | Held at aa3461f, in storms and partitions |  |
| 22 | What was confirmed as saved is never lost: a program, a message, a secret, a deployment. | A command returned success, and later that is not so. | Held at aa3461f | [1](../crates/simulation/tests/seeds.rs) |
| 23 | Nothing waits for what can be made again: caches, drafts, machine code, standbys. | A stall because only such data is missing. | Held at aa3461f |  |
| 24 | Recovery needs no operator, beyond starting dead nodes. No healthy node exits. | A program stays `recovering`, or a node ends by itself. | Held at aa3461f |  |
| 25 | Any input or timer wakes a sleeper as it was, wherever it has been moved. | It does not answer, or its heap differs. | Held at aa3461f |  |
| 26 | Commands may run together, work while one controller is down, and are safe to repeat. | One fails, hangs or is done twice while every quorum is up. | Held at aa3461f |  |
| 27 | Programs run on without controllers, metadata or checkpoint store. | Users stall when only those are down. | Held at aa3461f: all three down for 40 s |  |
| 28 | SIGTERM makes an executor move its programs away, and an anchor close with 1012. | It does not exit, or a peer sees a clean close. | Held at d19fcb8: any code but a clean one passed |  |
| 29 | A full disk is no worse than that node being down. | Data is lost, or the node does not rejoin once there is room. | Held at aa3461f, for a store node |  |
| 30 | `retry` goes on from the kept state, and `replay` repeats a failure. | The state is older or empty, or the replay differs. | Held at aa3461f |  |
| 31 | With TLS, every port refuses plaintext, other authorities and other roles. | Such a peer gets an answer. | Held at aa3461f: no other role was tried in a greeting to the control port |  |
| 32 | The API needs the token. A URL opens one program, until it is rotated. | Data without the credential, or another program's. | Held at aa3461f: 30 routes, forged URLs and a rotation |  |
| 33 | Secrets cannot be read back, are on no executor, and go only to their apps, programs and hosts. | A secret shows anywhere else. | Held at aa3461f: executors' memory, every disk and log, forks and redirects |  |
| 34 | Stores hold only ciphertext. Keys can be rotated and retired while programs run or sleep. | Plaintext on a store's disk, or a program that is unreadable after `key retire`. | Held at aa3461f: every executor's disk was emptied after `key retire` |  |
| 35 | Write access to a store or a cache runs no machine code. Workers and compilers are confined. | Changed code runs, or a worker opens a file or a socket. | Held at aa3461f: changed code did not run, and a worker was under seccomp |  |
| 36 | Anchors check servers' certificates, and send a request only where its rule says. | A request reaches another place, or an unchecked server. | Held at aa3461f. Of the cluster's own ports, a rule can lead to an anchor's port for users, and to no other |  |
| 37 | Floods of connections or heartbeats lock nobody out, and forged heartbeats do not count. | Users or operators are shut out, or a dead executor is kept. | Held at aa3461f: 17,992 idle connections, and replayed, altered and random heartbeats |  |
| 38 | A cluster carries 40,000 programs at 200 events a second, and loses a rack of 20 executors within 30 s. | Events fall behind, or 8a fails at that size. | Not tried at that size. With 3,000 tiny programs at d19fcb8, 1,500 were live again in 1.1 s |  |
| 39 | A wildcard rule leads to no private address and carries no secret. `allow` passes only what it lists. | A private server gets a request. | Held at d19fcb8 |  |
| 40 | A child is started once, however often its parent fails over, and only its parent reaches it. | Its state starts again, a call is done twice, or another program gets an answer. | Held at d19fcb8 |  |
| 41 | A Python or TypeScript program computes what the same source does natively, except as the documents say. | Another result, with no error. | Held at aa3461f, in the experiments for earlier bugs |  |
