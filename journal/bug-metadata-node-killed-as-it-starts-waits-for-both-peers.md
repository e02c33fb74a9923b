# A metadata node that was killed as it started waited for both other nodes

**How it showed.** An independent review killed metadata nodes at each of their steps on disk. After five of them the node took its disk for one that may be old. With another node dead, that left no quorum.

**Cause.** Every start wrote a new marker, and then a new `--disk-fingerprint` to match it.

**Fix.** There are two markers. A start on a disk that is recognised writes the one that the fingerprint does not describe, and then replaces the note and the fingerprint by renaming.

A first fix kept the old marker. But then a copy from before a restart was recognised, if only the files that differed were put back and nothing had been written since. The node voted with epochs that it had gone past.
A second knew the marker by its inode alone while it was being written, which left the same hole after a kill at that moment.

**Tests.** `a_restart_does_not_pass_through_a_state_that_does_not_match` and `a_copy_from_before_a_restart_does_not_match_if_only_what_differs_is_put_back`.

**Cost.** One more small file on the disk.
