# A program saw half of a file that `cp` was writing

**Found by** an independent review.

**How it showed.** An agent that takes whatever appears in a folder was given `.driftwood-cp-…` at its full length, mostly zeros. When it removed that, `cp` failed and blamed a missing directory.

**Cause.** The pieces were gathered in an ordinary entry of the target's directory.

**Fix.** The file has no name until its last piece has come (`host/fs/paged/partial.rs`). That is a new record, `CopyUnnamed`, and older journals replay as they did. [The design](../copies-and-rewinds.md) has the options.

**Test.** `a_file_has_no_name_until_its_last_piece_has_come`.
