# One version of each message

2027-01-10

## The problem

Level 3 could be reached one node at a time, so every fix had to work beside nodes of level 2. An independent review counted what that had cost in one round:
comparisons with a level had gone from 10 to 41, and fields that the anchor could not serialise from 12 to 28. A handover sent four lists beside its state, receipts were
text at the end of the audit log's entries, and the version of an anchor's secrets came as a message of its own, before the one that it described. Some fixes did nothing until `raise-format`,
and the runtime's tests ran by default at level 2, which no new cluster used. The next round was to change feeds, links, records and layers.

## Options

| Option | Verdict |
|---|---|
| Go on rolling between levels | Each message would have two forms, and each fix two behaviours, for the sake of one upgrade. |
| Stop and start, but hand the anchors' sockets over | An old anchor exits when it meets a newer controller, and level 3 has two forms of handover. The new anchor would have to read one of them, and so keep its types. |
| **Drain the anchors, stop and start** | Users who cannot resume connect again, once. |

Stored data is another matter, since programs outlive releases. All that levels 1 to 3 stored is still read.

## What went

The level was passed from the lease to the leader, and from there to the journal, the keys, every executor, incarnation, worker, chunk and layer. All of that is one constant now.
The handover has one form, and `raise-format` only reports. The `next-format` feature went, with its second build of the workspace, and so did 20 fixtures of messages.
What is still compared with a level is stored bytes, a module's `interface`, and what a peer says in its handshake.

`status` keeps `newest` and `held_back_by` in its JSON, since scripts may read them. The body of a `cp` request keeps its trailing mark, since it is part of the API.

**A backup needs a command of the cluster's own level.** A backup used to be encrypted at the oldest level that its command ran at. Now that is level 4, so a new command would have made
a backup of an old cluster that the old version could not open, just when it was meant to be the way back.

## Receipts

| Option | Verdict |
|---|---|
| A typed field in the audit entry | A page has 16 entries and is saved first, so a receipt could still be a commit ahead of its change. |
| Save all of a command's records, or none | Commands share records, such as the next id. Under a flood every pending command falls into one group, which fits no commit. |
| **A record for each receipt, which goes with the first of its command's records** | It costs one more write for each command, and up to 32,768 small records where there were 2,048 pages. Neither was timed. |

A command can still take several commits, so a repeat still makes up for what is missing. Receipts of level 3 are read from the audit log. Level 2 left none, so until the first receipt of level 4
every earlier stamp counts as stale, and its caller tries once more.

## Level 3 had been changed in place

fa16bc80 had rewritten level 3's fixtures, and had added whole programs that its own runtime wrote. The fixtures are b7b7bdf6's again, and that commit's runtime wrote the programs anew.
It also wrote the journals of 241 runs of its own test scenarios, 116 of them at level 2, in 80 kB. They take the place of the tests that ran a scenario at level 2, which no build can do any more.

Three of fa16bc80's changes looked as if they could break stored data, and none does:

- A ledger's header has the same bytes. It is only checked more strictly.
- `Rescue` and `OldCode` each gained a field, which has a default.
- Applying an `Ack` now ends a stream's dial. That is replayed, but b7b7bdf6 journaled any acknowledgement of a dialling stream as `Dialled`, so no stored journal has such an `Ack`.

## What was run

`make releases` has these tests. They ran on four cores of a busy machine, with the old commits' release builds and a debug build of this one.

| Check | Result |
|---|---|
| Killed clusters of levels 1, 2 and 3, on embedded and on replicated stores. Awake, sleeping, long-sleeping, failed, forked and rescued programs, in Go, Python and TypeScript. Then another kill, and a drain of each executor. | Each program had all its words, in memory and in its file. Level 1 has no long sleepers. |
| Backups of levels 2 and 3, restored by this build | Whole, with Go programs. With all three languages the restore was still compiling when the test gave up after 300 s, as nine compilers shared the four cores. So levels 2 and 3 ran in parts, and not as one test. |
| The step from b7b7bdf6 under 16 resuming users, on replicated stores | The cluster was stopped for 24 s. Of 283,657 events none was lost, none of 2,824 turns broke, and nobody had to connect again. |
| A controller, an executor, an anchor, a successor and a backup of the other release, before and after that step | Each was refused with the level in its error. The leader, its term and all other nodes stayed. |

## Wrong guesses

- That the step from level 1 could be used again as it was. It [would have deposed a quiet old leader](bugs/a-new-controller-would-have-deposed-a-quiet-older-leader.md).
- That `FormatLevel`'s default meant "the cluster's level", and could go. It is also a host's `interface` between loading its state and being given its module's, so it stays at 2.
- That the anchors could be undrained last. A drain lasts through a restart, and `up` waits 30 s for a green status, so users were out for 47 s where the cluster was for 17 s. The test's
  checker called that a stall. The anchors are now undrained once they have stopped.
