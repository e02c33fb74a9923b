# A controller that refuses the embedded metadata of 0.2.0 adds a file to it

This was closed with no fix: 0.2.0 was never released, and all that existed only for it has been deleted.

**How it showed.** An independent review started a controller on such a store. It refused, and changed no byte, but left an empty file under `acknowledged/`. Version 0.2.0 then went on with every program.

**Cause.** Opening a store makes that directory, and [a reader marks the newest commit there](embedded-stores-stepped-back-after-a-power-cut.md) if its writer has not. The controller must read before it can refuse.

**Tried, and undone.** Only a commit made the directory, and readers marked commits only where it existed. But by its files, a store of 0.2.0 cannot be told from one that has lost the directory.
In such a store a commit could then be read, be lost, and not be missed: the store stepped back in silence. That is worse than an empty file.
A fix needs a way to read without marking, which nodes would use until they have seen the format level.

**Tests.** `expected_failure_reading_a_store_as_0_2_wrote_it_adds_no_file`. `a_commit_that_has_been_read_is_missed_even_if_all_acknowledgements_were_lost_before` fails with what was tried.
