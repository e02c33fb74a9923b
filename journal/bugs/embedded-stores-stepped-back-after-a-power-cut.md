# The embedded stores stepped back if a power cut also damaged their end

**How it showed.** A counter answered 1 to 60. The power was cut, and the last blocks of its ledger turned to zeros. It went on
from about 30, under a green `status`. The metadata would have done the same had its newest commits' files been lost.

**The cause.** Damage at the end looks like a write that was torn. [The earlier fix](embedded-stores-took-damage-for-their-end.md) told them apart
by two files that were never synced. The metadata's could also be set back by a writer that was paused, and was not written at all if
the writer died while others had already read its commit.

**The fix.** Nobody is told of a write until a second, separate record of it is durable.

- A ledger has a file, `acknowledged`, with the number of its entries. It is overwritten and synced after each group of entries. Entries that
  it counts and that cannot be read are damage: the programs that need them are `diverged`, with an error that names the ledger.
- The metadata has an empty file, `acknowledged/N`, for its newest commit. A reader makes it too, if the writer has not yet.

**Tests.** `acknowledged_entries_that_turn_to_zeros_in_a_power_cut_still_count` and
`the_newest_commit_is_missed_even_if_its_writer_died_before_it_could_say_so`. No test cuts real power, so none would notice if the new syncs were left out.

**Cost.** An append to the embedded journal takes two syncs, and a commit of metadata three, each one more than before. At 1,000 entries of 1 kB a second, on a
shared and busy disk, three runs each: the median append went from 1.2, 1.2 and 2.5 ms to 3.4 or 3.5 ms, and the 99th percentile from 8 to 19 ms to 20 to 29 ms.
The replicated stores are unchanged. Older directories are still read.

**What it does not cover.** There is one copy, so the entries are still lost, only not silently. A disk that forgets both synced writes shows nothing.
