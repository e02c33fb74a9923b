# A metadata node that was killed as it started waited for both other nodes

**How it showed.** An independent review killed metadata nodes at each of their steps on disk. After five of them the node took its disk for one that may be old. With another node dead, that left no quorum.

**Cause.** Every start wrote a new marker, and then a new `--disk-fingerprint` to match it.

**Fix.** A start writes the next marker beside the last, has the fingerprint accept either, renames it into place, and then has the fingerprint accept only that. The fingerprint and its note are replaced by renaming too.

A first fix kept the old marker. But then a copy from before a restart was recognised, if only the files that differed were put back and nothing had been written since. The node voted with epochs that it had gone past.
A second knew the marker by its inode alone while it was being written, which left the same hole after a kill at that moment.
A third took turns at two markers. A copy from a version with one marker left the other alone, and so was recognised after every second restart.

**Tests.** `a_restart_does_not_pass_through_a_state_that_does_not_match`, `a_copy_from_before_a_restart_does_not_match_if_only_what_differs_is_put_back` and `a_copy_from_a_version_with_one_marker_does_not_match_if_it_is_laid_over_the_disk`.

**Cost.** One more small write, and four renames, at each start.
