# A metadata node that was killed as it started waited for both other nodes

**How it showed.** An independent review killed metadata nodes at each of their steps on disk. After five of them the node took its disk for one that may be old. With another node dead, that left no quorum.

**Cause.** Every start wrote a new marker, and then a new `--disk-fingerprint` to match it.

**Fix.** A start on a disk that is recognised first cuts the fingerprint down to the boot, the mount and the marker's inode. It then writes the marker, and completes the fingerprint. The fingerprint and its note are replaced by renaming.

A first fix kept the old marker. But then a copy from before a restart was recognised, if only the files that differed were put back and nothing had been written since. The node voted with epochs that it had gone past.

**Tests.** `a_restart_does_not_pass_through_a_state_that_does_not_match` and `a_copy_from_before_a_restart_does_not_match_if_only_what_differs_is_put_back`.

**Cost.** If a node is killed within those few writes, and a copy is put back in place before its next start, only the logs' times and the zxid in the note can show it.
