# Encrypting executors' files

2027-01-08. This builds on [the layer format of level 2](layer-format-2.md).

## The problem

The stores held only ciphertext, but every executor's disk had the heaps of its sleepers and of all that it stood by for, in the clear. With
two standbys and owners that write their own chains, each conversation would have been on three such disks.

## The design

A file is the ciphertext that the store would hold for an object of that name, and then a checksum. Its key is derived from a data key, the
name and a random salt. So it opens one file, a worker may have it, and after a restart it is derived again from the ring that the controller
sends. A fork's worker gets the keys of those of its parent's files that it loads, and of no later ones. `Source::Encrypted` decrypts the 4 KiB
segments that a read lies in, so merges, page faults and checks needed no change.

| Option | Why not |
|---|---|
| One key for each program | A fork would be given its parent's future. It also needs nonces that never repeat among three holders. |
| A key that lasts for one boot | A power cut would destroy every copy on every executor, just when they may be the last. |
| Encrypt once, and pass the same bytes to standbys and the store | It was the first plan. But each holder merges its own chain, so hardly any file has the bytes of another, or of a stored object. Only a download keeps its ciphertext: the worker decrypts the store's own bytes. |
| Wrap each file's key, and wrap it again at a rotation | It is cheaper, but a second mechanism: 0.3.0's plain files must be rewritten anyway. |

**Rotation and old files are one case.** At its start and after a rotation, an executor rewrites each file that is plain or under an old key, one at a
time. A file that replaces another is synced first, as the old one may be the last good copy. Until the pass has ended the executor reports the old key, and `key retire` keeps
it. Otherwise a retirement would have silently emptied every standby. An executor that is down holds nothing back, or one dead machine would
keep a leaked key for ever. That loses no program, since no key is retired while the store lacks an object.

**The checksum stayed,** though the cipher makes it redundant. It is what tells a plain file of 0.3.0 from a ciphertext whose label is damaged, and it lets the
lab tell a sound file without a key. The price is that whoever can write to the disk can still plant a plain file, as in 0.3.0.

**Machine code is still plain,** since it is mapped and shared by all of a module's workers.

## What it costs

A file is 0.4% larger. The rest is calculated from 0.2 µs a KB, and has **not been measured**: a fault decrypts two or three segments, so it gains about 2 µs beside the
20 of decompressing, and a wake of a 100 MB heap decrypts an index of 300 KB, in 60 µs. `heaps restore`, with and without `--plain`, measures it.
