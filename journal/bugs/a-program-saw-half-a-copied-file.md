# A program saw half of a file that `cp` was writing

**Found by** an independent review.

**How it showed.** An agent that takes whatever appears in a folder was given `.driftwood-cp-…` at its full length, mostly zeros. When it removed that, `cp` failed and blamed a missing directory.

**Cause.** The pieces were gathered in an ordinary entry of the target's directory.

**Fix.** None yet.
