# Corners of custody

**Found by** reading, in [the design](../custody-of-the-store.md) and in an independent review of it.

## A copy that started while the store was down kept the original's anchors

A failed look at the store counted as no doubt, so the copy's executors could take the original's users over. Metadata that has left all its disks is now a doubt by itself while the store does not answer.
A snapshot of whole disks still shows only in the store.

**Test.** `a_copy_that_starts_while_the_store_is_down_is_in_doubt_and_the_original_is_not`.

## A copy's programs ran on after its controller had met the original

Executors need no controller, so they went on repeating the original's effects. The leader now seals the logs of the executors that are connected to it before it exits. A new order would have needed a format level, and a seal
also stops an executor that is paused. The exit takes up to 10 s more. An executor that is not connected then is missed.

**Test.** `a_drill_harms_nothing_of_an_original_that_is_paused_and_stops_when_that_goes_on`.

## Controllers with one metadata node each doubted a sound cluster

Each saw another disk, so the second to lead took the metadata for a copy. Such a controller now notes its disk as a follower, once it has seen a leader raise a generation through it, which no leader of a copy does.
That costs it a read and a question every second. Ignoring the disk behind a lone address would have let such a copy through.

**Test.** `controllers_with_one_metadata_node_each_share_custody_and_a_copy_with_one_gets_none`.

## A copy of 0.3.0's metadata used the original's journal nodes

That release records no disks, so nothing showed that the metadata had moved. Metadata that has had programs and no generation now waits until one bookie has registered with it, which in an upgrade they all do.
Waiting whenever there is no generation would have held up every new cluster too.

**Test.** `metadata_from_before_generations_waits_for_one_bookie_and_a_new_cluster_for_none`.

## Not fixed

Neither was reproduced.

- **A copy of a cluster that still runs 0.3.0.** That release records neither generations nor disks. Until it writes to the store, the copy's metadata and store are byte for byte those of an ordinary upgrade, so a doubt would meet every upgrade too.
  That leaves the embedded journal.
- **A file system that does not keep inode numbers** makes the embedded journal look swapped until its nodes restart. The inode is what tells the directory from a stand-in with the same files, and the mistake stops writes and loses none.
