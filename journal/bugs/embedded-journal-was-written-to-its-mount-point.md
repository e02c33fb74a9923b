# The embedded journal was written to its mount point

**How it showed.** An independent review unmounted the journal's disk for 15 s. Executors made new logs in the mount point and confirmed output from them. The disk then hid those,
no log could be sealed, and no program ever ran again. The checkpoint store had been [mended for this](checkpoints-were-saved-in-a-mount-point.md), and the other two stores had not.

**Cause.** The cluster's marker was looked for once, at the start. After that, every call went by path, and made whatever directories were missing.

| Option | |
|---|---|
| Look for the marker before each call | The disk can go between the look and the write. An old copy under the mount point has the marker too. |
| Keep the directory open for good | Writes reach the right disk, but a process that started after a swap would fence other files than the writer checks. |
| **Open it for each call, check that handle, and work through it** | Chosen. The handle must show the marker, and the inode and birth time that this process first saw. |

`KnownDir` does that for the journal and the metadata. The metadata has no marker file, and needs none: its id was read from that very directory. The file store
changes only a pinned directory that shows the cluster's claim, and now deletes through that too. It must accept another directory, since an emptied store is refilled.

A writer's check that it has not been fenced goes through the same door. Without its disk it is broken, not fenced, and its log goes on in a new ledger when the disk is back.

**A node that starts without the disk** has seen no directory yet. An empty mount point lacks the marker. For an old copy, the metadata records where the journal's disk was mounted,
and the node is refused until a disk is there or an operator says that the journal has moved.

**Cost.** An `open` and two `stat`s for each call and each group of appends, beside two syncs. Not measured.

**What is left.** An old copy of the *metadata* under its mount point, at a start, is a restored backup for all that anybody can tell. It [deletes nothing](../custody-of-the-store.md), and `status` says so.
