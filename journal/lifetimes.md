# Lifetimes

## The problem

Once a first request creates a program, nobody is left to remove it. `[lifetime]` deletes data, so it must never be early or race with a user, and it must not scan a million programs.
The options were weighed on paper.

## Only long sleepers are removed

The leader does not see users, and one can reach a sleeper while no controller leads. A conditional stop would have been a new protocol with the same races as [putting a program away](long-sleepers.md). But a long sleeper
has no owner, and every user must come through the leader. So that is the only kind that is removed, in one commit, and executors put a program away early if its lifetime is under their hour.
It costs one needless checkpoint for such programs.

Stopping and then removing, as an operator does, was rejected: a leader that died in between would leave the name answering 410 for good.

## Since when

The time of being put away is the obvious start, and is wrong twice.

- It adds the time asleep on the executor, which doubles a short lifetime. The executor now reports that.
- `upgrade --app` wakes every program. With a deployment each week, `idle = "30d"` would never remove anything. An incarnation that never attached to an anchor now says so as it ends, and the earlier time stands.

If that report is lost, or the executor dies, the count starts afresh. The clock is the cluster's, which can only lose time.

## The app's, not the program's

With the lifetime in each program's spec, taking a mistaken `idle` out of the manifest would not stop the deletions until every program had been upgraded. So the latest deployment counts. The leader keeps every app's idle and ended
programs in order of age, at 16 bytes each and the tree's overhead. A tick looks at the oldest of each app that has a lifetime, and removes at most 64.

## Found while writing tests

A user may be waiting for a long sleeper when the leader changes. The new leader has not heard of that yet, and would remove the program in its first tick. It now waits 5 s.
