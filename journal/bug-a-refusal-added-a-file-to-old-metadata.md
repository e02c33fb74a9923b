# A controller that refused the embedded metadata of 0.2.0 added a file to it

**How it showed.** An independent review started a controller on such a store. It refused, and changed no byte, but left an empty file under `acknowledged/`. Version 0.2.0 then went on with every program.

**Cause.** Opening a store made that directory, and [a reader marks the newest commit there](bug-embedded-stores-stepped-back-after-a-power-cut.md) if its writer has not. The controller must read before it can refuse.

**Fix.** Only a commit makes the directory, before it can be read. Readers mark commits only where it exists, and so in every store to which this version has written.

**Test.** `a_store_as_0_2_wrote_it_is_left_as_it_was_until_somebody_commits`. That the controller commits nothing is held by `older_and_newer_metadata_is_refused_and_left_as_it_was_even_without_a_lease`.

**Cost.** If the whole directory is lost, the next commit makes it again, and no longer the next read. No format changes.
