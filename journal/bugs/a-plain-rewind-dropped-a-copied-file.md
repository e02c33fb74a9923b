# A plain rewind dropped a file that `cp` had confirmed

**Found by** an independent review.

**How it showed.** A turn waited for a tool, and `cp` put a file in. `rewind` with no `--before` then succeeded, the file was gone, and nothing mentioned it. A rollback that revived a failed program lost it too.

**Cause.** Only what came from the network counted as a turn's input, so the turn passed for one with a single, unanswered input.

**Fix.** None yet.
