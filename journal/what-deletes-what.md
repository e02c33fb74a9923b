# What deletes what, and on what evidence

That the metadata does not mention something is not enough to delete it, since that view can be damaged, stale, empty or another cluster's.
Only a checksum or a definite "not found" proves a copy bad. Each program has [one list of what to keep](one-list-of-what-to-keep.md), from which every deletion of its layers and files follows. Whoever adds a deletion
adds a row here. Paths are under `crates/`.

## The controller

All of these rest on the leader's records, so they share three conditions. The stores are those of the controller's own
[cluster](bugs/a-new-cluster-was-made-over-an-old-one.md). The records [add up to the checksum](bugs/data-was-deleted-on-one-servers-word.md) in the
lease, or it does not lead. And housekeeping stops while any record is unreadable, or the metadata store is out.

| What goes | Where | The evidence |
|---|---|---|
| A program's older layers | `Job::Collect`, in `controller/src/cluster/housekeeping.rs` | Its list has a newer one that is saved, and lacks these. |
| All its layers | `Job::Collect`, `Job::Purge` | Its list is empty, and its end is saved. Or it has no record, and its id was handed out, which happens once. |
| The fallback checkpoint, and so the journal behind it | `cluster/audit` | An executor has read the layers that replace it from the store. Or the fallback itself is lost. |
| Finished ledgers of a log | `Job::Trim` | They overlap no span of any record, saved or about to be, and lie below a saved watermark. |
| A whole log, and what a zombie adds to it | `Job::DeleteLog`, `SweepLog`, `ForgetLog` | The end of its boot is saved, no span names it, and it is sealed. A log with no boot is first given two minutes to get one. |
| Machine code | `Job::DeleteMachineCode` | Nothing has used the module for 15 minutes. It can be compiled again; the module is never deleted. |
| A program's record | `cluster/saving.rs` | A command, which [carries the program's id](bugs/one-stop-ended-two-programs.md). |
| The record of its URL's credential | `cluster/access.rs` | The program's record has been deleted. |
| A span in a record | `cluster/give_ups.rs` | Its owner [says that it wrote nothing](bugs/growing-record-deposes-every-leader.md), or the sealed range has been read and is empty. |
| A boot's record | `forget_old_boots` | It ended 15 minutes ago or is beyond the newest 2,000, and its log is gone. |
| A data key | `cluster/keys.rs` | An operator retires it, a census of both stores finds nothing that needs it, and [no executor is down](bugs/a-key-was-retired-under-an-absent-executor.md). |

## Executors

| What goes | Where | The evidence |
|---|---|---|
| Files that merges or a new base have replaced, and 0.3.0's copies of layers | `Spare::replaced`, in `executor/src/holder/spare.rs` | No checkpoint in the list needs them, and the files that are needed have been synced. |
| A program's files, on a full disk | `Spare::stored` | Every byte has just been read in the store, of every checkpoint in the list but the fallback. |
| A former holder's files | `Spare::discarded` | The leader orders it once a present holder has read the store's copy, and has read and synced its own (`cluster/audit/case.rs`), or once the program has been removed. |
| A module that nothing uses | `Spare::unlisted_modules` | A leader that has custody leaves it out of its whole list. |
| A module that only long sleepers use | `Spare::stored_module` | Its room is wanted, and every byte of the store's copy has just been read. |
| A cached copy that is bad | `checkpoint/src/cache/mod.rs` | [A checksum, a short file or "not found"](bugs/unreadable-cached-copy-is-deleted.md). A full cache evicts nothing. |
| Machine code | `modules.rs` | The leader's list lacks it. It can be compiled again. |
| Drafts in memory | `Chain::prune`, `Chain::shed` | A shorter way leads to the same capture, or the store has it. The journal has the same changes. |
| A program's memory, for sleep or new code | `holder/proof.rs` | Every byte has just been read of a saved checkpoint, and of each that may yet be saved. |
| The same, for a move, new limits or shedding | `controller/src/cluster/pending_release.rs` | Some executor has just read the saved checkpoint, and [the journal](bugs/a-release-never-read-the-journal.md) has been read or replayed. |
| A ledger that never joined its chain | `journal/src/writer/linker.rs` | Its own writer has found the log sealed without it. |

## Journal and store nodes

| What goes | Where | The evidence |
|---|---|---|
| A journal ledger's entries | `plugins/bookie/Tombstones.java` | It has no metadata, and a tombstone. |
| A store ledger's file | `bookkeeper/src/named/garbage.rs` | The same. The tombstone is made with the deletion, or by a writer that gives up. |
| Either, with no tombstone | the same two | It has been unmentioned for six hours, and then a follower and the leader both lack it. |
| The ledger that a name meant | `named/index.rs` | Every copy of its replacement is synced, and one transaction swaps them. |
| A copy that repair has moved elsewhere | nowhere | It stays until its ledger is deleted, and may [yet save the object](bugs/good-copy-is-never-read.md). |
| A journal node's disk with a damaged index | nowhere | It is [set aside](bugs/journal-node-with-a-damaged-index-stayed-down.md), for an operator to delete. |
| A journal node's write-ahead log | BookKeeper | Its entries are flushed. A node whose flush fails [exits](bugs/journal-node-that-could-not-flush-stayed-green.md). |
| Its entry logs | BookKeeper's compaction | The entries of live ledgers are synced in another. A bad copy [does not take a good one's place](bugs/repaired-journal-entry-went-bad-again.md), and a damaged log [is emptied by the index](bugs/a-damaged-size-costs-the-rest-of-an-entry-log.md). |
| A store node's write-ahead log | `driftwood/src/node/bookie/disk.rs` | It holds no entries, and the disk is not a journal node's. |
| Tombstones | `bookkeeper/src/zookeeper.rs`, `named/garbage.rs` | Many newer ones. A node that has missed one waits its six hours. |

Each collection also checks that the metadata nodes are still those of the disk's own cluster.

## Metadata nodes, and the embedded stores

| What goes | Where | The evidence |
|---|---|---|
| A disk that is old or damaged, or a torn end | nowhere | It is [set aside](bugs/one-bad-block-on-a-metadata-node-lost-programs.md), for an operator to delete. |
| ZooKeeper's older logs and snapshots | ZooKeeper | There are three newer snapshots. |
| Its newest writes, and snapshots that hold them | `plugins/zookeeper/CheckedFiles.java` | The elected leader lacks them, so [they were never committed](bugs/metadata-node-keeps-a-write-that-was-dropped.md). |
| The end of a follower's log | ZooKeeper | The leader of a later epoch lacks it, so it was never committed. |
| The embedded store's older commits and snapshots | `metadata/src/files` | A newer snapshot is synced. |
| Files that were never finished | `numbered_dir.rs`, `checkpoint/src/files.rs` | They never had a name that a reader looks for. |
