# The fork that `cp` advised took a failed program's children

**Found by** an independent review.

**How it showed.** `cp` from a failed parent said that a fork has its files. The operator forked, copied, stopped the fork and rewound the parent, whose calls to its child then got a 409.

**Cause.** Every plain fork of a failed program counts as its replacement, and takes its children. That dates from when a fork was the only rescue. A rewind and a retry took nothing back.

**Fix.** None yet.
