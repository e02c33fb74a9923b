# A metadata node that was killed as it started waited for both other nodes

**How it showed.** An independent review killed metadata nodes at each of their steps on disk. After five of them the node took its disk for one that may be old. With another node dead, that left no quorum.

**Cause.** Every start wrote a new marker, and then a new `--disk-fingerprint` to match it.

**Fix.** A start on a disk that is recognised keeps both, and changes the note beside them with one write.

**Test.** `a_restart_does_not_pass_through_a_state_that_does_not_match`.

**Cost.** A tool that restores only the files that differ now leaves the marker alone even if its copy is from before a restart. That is noticed as within one run: by the logs' times, and by the zxid in the note.
