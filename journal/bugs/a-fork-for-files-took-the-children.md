# The fork that `cp` advised took a failed program's children

**Found by** an independent review.

**How it showed.** `cp` from a failed parent said that a fork has its files. The operator forked, copied, stopped the fork and rewound the parent, whose calls to its child then got a 409.

**Cause.** Every plain fork of a failed program counts as its replacement, and takes its children. That dates from when a fork was the only rescue. A rewind and a retry took nothing back.

**Fix.** A child whose parent has exited or been stopped goes to the first program that remembers it and calls it, as it already did once that parent was removed. So the rewound original gets its children back at its next call. The advice of `cp` and the manual now say to stop the fork.

**Why not at the rewind.** The fork may be stopped only afterwards, and a retry and a rollback would each need the same step. While the fork runs it keeps the children, since it may be the replacement that it was made to be.

**Test.** `a_rewound_parent_gets_its_children_back_from_a_fork_that_has_been_stopped`.
