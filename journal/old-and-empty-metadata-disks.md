# A metadata node that comes back with an old or empty disk

A write is acknowledged once two of three ZooKeeper servers have it. Let A and B have it while C
lags. If B returns from a backup while A is down, B and C are a majority that has never heard of the
write, and they carry on without it. `an_old_disk_that_is_trusted_loses_writes` does just this to
real servers. For Driftwood the lost write could be an epoch or a seal, and then two incarnations run.

## Options

| Option | Verdict |
|---|---|
| `db.autocreate=false` | In an earlier prototype it made an empty disk safe, and did nothing for an old one. It also needs to be told which start is the first. |
| A counter on the disk | An old disk has an old counter, and nothing to compare it with. |
| Erase the disk at every start, and copy from the others | Loses everything when all three restart. |
| Erase if the others serve; else wait for all three and start the newest first | Safe, but it must learn the position of a server that is stuck in an election, and ZooKeeper tells that only to voters. |
| **Compare only with other waiting nodes** | Kept. |

Only the last was built.

## What we do

Before `driftwood node metadata` turns into ZooKeeper, it holds the client port and waits for one of
two things.

1. **It commits a write through the other two.** Then both have all that it ever acknowledged. It
   moves its own files to `set-aside/`, since a backup may be torn as well as old, and joins empty. It does vote
   in the moment before it has their copy, but it cannot win against either.
2. **It finds another node waiting, with a disk no further on than its own.** It then has whatever
   that one has, so with the third node it has everything, whichever single disk is bad. The node
   left behind comes in later, by the first rule.

The second rule needs no word from the third node, which may be running, waiting or absent. It also
covers [a first start](bugs/a-new-cluster-was-made-over-an-old-one.md), where all disks are empty and ids break the tie, so there is no bootstrap
flag to leave on by mistake. Three empty nodes were all serving after 1.7 and 2.0 s (two runs, on a
shared 32-core VM).

## The price, and how most of it is avoided

By those rules alone, two nodes never form a quorum while the third is down, if either has restarted.
No rule based on the disks' contents can do better: the two look the same whether or not one is old.

The kernel knows more. A disk cannot be rolled back under a mounted file system, and a restored file
gets a new inode or change time. So each start notes the boot id, the mount id and a marker's inode
in a *witness* file outside the data directory. If they all still match, only the process died, and
ZooKeeper starts at once.

| What happened | Serves again when |
|---|---|
| Processes killed, any number | any two are back |
| One machine rebooted, or its disk is old or empty | never stopped, if the other two are up |
| Two or three machines rebooted | all three are back |
| One machine is gone for good, and another rebooted | the operator adds `--trust-disk` |

## Checked

`crates/driftwood/tests/metadata_nodes.rs` runs these cases on real servers, with writes that only one
good disk still has. Once, by hand, we also cut the power in effect: the servers ran on an ext4 image,
which was copied the moment after 200 writes, without what was still in its page cache, and the copy
was mounted in its place. All three nodes refused the witness, came back unaided, and had all 200.

A related hazard is that ZooKeeper does not sync its first snapshot, and will not start if a power
cut leaves only torn ones. The launcher sets those aside, and lets the log stand alone.

## Limits

- Exactly three nodes, and one bad disk at a time.
- A virtual machine restored together with its memory never restarts, so nothing here notices.
- The witness is evidence against accidents, not against root. Before Linux 6.8 it misses a volume
  rolled back and mounted again with no reboot, but the server's [note of what it synced](bugs/one-bad-block-on-a-metadata-node-lost-programs.md)
  then shows the loss.
