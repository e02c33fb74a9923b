# Backups

**The problem.** The only backup was a copy of a stopped cluster's disks. Such a copy has the original's id, URLs and tokens, and sends its programs' effects as soon as it starts.
An independent review rehearsed a restore in that way, and [deleted the live cluster's checkpoints](custody-of-the-store.md). Only the chosen options below were built.

## What to copy

| Option | Why not, or why |
|---|---|
| Have every program store a checkpoint, and copy those | A failed program cannot, and its rescue needs its journal. It would also make all programs capture at once, and wait for the slowest. |
| Fork every program | A fork loses its alarms and its own secrets, and writes a whole checkpoint. A million long sleepers would all have to run. |
| Copy the three stores as ciphertext | The backup would need the cluster's keys for ever, so `key retire` would spoil it. The restored cluster would share them. |
| **The saved records, and what they name** | Chosen. That is what a power cut leaves, so a restore is an ordinary failover. An executor only says how far its log is durable, as it does for a fork. |

**Records first, and the logs' ends afterwards.** My first plan was the reverse, since that gives "as new as the command" directly. But a program that is upgraded between the two would have the new code's
spec, and a log that ends before the records in which it took its state over. An end that is found later is never too early, and one that is too late does no harm, since chunks name their incarnation.

**Only saved records.** The next leader may give an unsaved program's id to another, whose chunks would then be replayed into it. The leader has no saved copy of a spec, so a page stops before a program that is being saved.

**Logs get new names, and no gaps.** A log has one writer for life, which begins at zero. So the entries that spans name are written one after another, and each span is moved by counting.
An interrupted attempt leaves a log that no record names, and the cluster deletes those already.

## Who copies

| Option | Why not, or why |
|---|---|
| Executors | It alone scales with the cluster. But `file://` would have to be mounted on each, and each would get the backups' key and bucket. |
| The leader | A change of leader would spread a `file://` backup over two machines. |
| **The command, through the API** | Chosen. A cluster that is broken into cannot read or delete its backups. The price is that one machine's link limits the rate. |

Objects are packed into parts of 8 MB, so the 10,000 long sleepers below take three files for their checkpoints. Backups share nothing. Sharing layers would save most of a second backup,
but then deleting one needs a collector, and a second backup could spoil the first.

## The key

The controllers' key file would have needed no new file. But `up` keeps it in the cluster's directory, which is what gets lost, and replacing it would spoil every backup.
So the key is the operator's, and the first backup makes one in their home. A container would lose that, so each backup prints where it is. A key file that is named is never made.

## Nothing is deleted meanwhile

A list of the pinned objects would be as long as the backup. One saved entry stops all deletion instead, and frees the journal as soon as that is copied. A job that is already running rests on an older
saved state, and so cannot touch what the backup's records name. A pin lapses after two silent minutes. Safety does not rest on that clock: the manifest is written only after a last renewal has succeeded.

## Restoring

Nothing runs, is removed or is deleted until the last step. That makes every step repeatable with no cursor but the next id. It also settled these, all found by reading:

- A rescue has a higher id than its children. A leader that took over half-way would have orphaned them and blanked their secrets.
- A program that was removed during the backup can be in it beside a later one of its name. The later one wins.
- A cluster that is empty again is refused too, since a late purge of its program 1 would hit the backup's.
- Logs arrive before the records that name them. Dropping deletions at their launch was not enough: one that was planned then could have waited in the queue until the restore was over.

**Keys needed no work.** [Each incarnation draws a tag](bugs/restored-backup-reuses-keys.md). An effect at one of the original's anchors is in doubt, because the new cluster has no such anchor.
I first thought that was all. But a held fork's effect is at no anchor, and the original may send it later. The copy would have sent it again under `retry = "never"`, or called it "not sent" when it was refused.
So a restored lineage says which epochs ran elsewhere, and the first run after those resets such streams, with a record that existed already.

**Alarms.** To make every hold stop alarms would have changed forks, whose own alarms fire. So there is a third kind of hold. It needs no record, since only a live program fires alarms.
A long sleeper keeps its alarm in its record and only leaves the leader's queue. Otherwise an idle lifetime would have removed it, and the release would not have known whom to wake.

## What it costs

`benchmarks/backups.py`, with a build at opt-level 1, on eight shared cores of a machine whose load was near 200. All programs are long sleepers. Each line is one run, and memory is the command's peak.

| Cluster | Size | Create | Restore | `release --all` |
|---|---|---|---|---|
| 100 programs | 0.3 MiB | 0.26 s, 32 MiB | 0.45 s, 30 MiB | 0.20 s |
| the same | | 0.34 s, 33 MiB | 0.54 s, 30 MiB | 0.29 s |
| 1,000 | 2.3 MiB | 0.72 s, 40 MiB | 1.5 s, 36 MiB | 1.7 s |
| 1,000, replicated | 2.3 MiB | 2.9 s, 43 MiB | 7.1 s, 41 MiB | 1.7 s |
| 10,000 | 21.5 MiB | 5.3 s, 58 MiB | 12.1 s, 60 MiB | 23.1 s |
| 5 of 100 MB | 479 MiB | 5.1 s, 345 MiB | 6.6 s, 322 MiB | 0.04 s |
| the same | | 5.9 s, 317 MiB | 8.1 s, 322 MiB | 0.14 s |

At the rate of the 10,000, a million would take 9, 20 and 39 minutes. That was not run. About 90 MB/s is far below what the cipher allows, and I did not find out how much of the gap is the busy machine.

## How it is tested

One test of real processes restores beside the living original. Seven safeguards were taken out together, and the unit test of each failed. Two drills were run by hand, once each:

- A cluster that 0.3.0 had written was killed, started with this version, backed up and restored. Its sleeper still had a layer of level 1, of 20 MB. Every count was right.
- A replicated cluster under load was backed up to S3. The command was paused for 15 s, in which a 150 MB program was removed, and the leader and an executor were killed. The restore's command was killed once, and then its leader.
  The removed program came back, no count was older than the command, a failed program could be rescued, and an overdue alarm fired once, after the release.

The simulation has one cluster, and makes no backups.

## What is left

- Incremental backups, and copying by executors.
- A restore that is interrupted before its records sends all objects again. It also reads the backup twice, so that a damaged one changes nothing.
- `release --all` makes one call for each program, and also releases forks that were held in the original.
