# Ways back were gone within their day, and listed turns could not be reached

**Found by** an independent review.

**How it showed.**

- After a bad release and two failed fixes, `rollback --rewind --to` the good revision was refused.
- A program that was upgraded just after a rewind lost its way back in a minute.
- A program with a workspace had none if its code was over ten deploys old.
- A history dropped its oldest turns after 64 upgrades, far below its `size`.
- The first turn after a rewind was listed, and could be neither read nor returned to.

**Cause.** A kept point leaned on things that went sooner than it did. Reading found two more of the kind: a way back was dropped when its program ended, and after 15 minutes of an outage of the store.

**Fix.** [Points are whole in themselves](../points-that-are-whole.md), and only their day or `rm` ends a way back.

**Tests.** Those in `crates/controller/src/cluster/tests/ways_back.rs`, and `points_go_by_age_by_size_and_if_they_cannot_be_thinned_by_the_size_of_the_record_oldest_first`.

**Cost.** More of the store, and larger records. That entry has the numbers.
