# A program's own secrets fail closed

## The problem

`secret set TOKEN --program p` is how one app acts for many users. At 0.3.0 the tool was sent the *cluster's* `TOKEN` in two ways, which an independent review showed:

- `p` started a child. The child had no record of access, and so fell back on the cluster's.
- An anchor had lost the leader, but not the executors. It had never heard of `p`'s secret, and took silence for "it has none". It also went on honouring a rotated URL.

A third was found by reading. A fork's blank secrets were saved *after* the fork's own record, and a large commit is split. A leader that died between the two left
a fork with the cluster's secret. Accesses now sort before programs in a commit.

## Anchors

An anchor must serve without a controller, so it cannot simply stop when it loses the leader. What it cannot miss is the program's own link.

| Option | Verdict |
|---|---|
| Refuse every secret while the anchor has no leader | Every agent stalls when only the controllers are down. |
| Have the command wait for every anchor | It never returns during a partition, and forks and children are made without any command. |
| Send the secrets through the executor | Executors run guests' code, and hold no secret today. |
| The same, sealed with a key that only anchors have | Nothing would ever be refused. But it adds up to 32 KiB to every attach, at every anchor, on the failover's path. |
| Send the names of the program's own secrets | Refuses a little less than a version alone, in a rare state, and still needs the version. |
| **Send a version** | Two small numbers in each attach. Chosen. |

The URL's generation is one of the two, and is all that an anchor needs to revoke a URL by itself. For the secrets, an anchor that is behind refuses as not sent,
but only the effects whose rule names a secret, and only that program's. It waits 5 s first, because the leader tells anchor and executor at the same moment: without the wait,
a child's first call could lose that race on a healthy cluster.

**A change to a running program** is a message of its own on each link, which the anchor answers. The command returns when every link has answered or broken.
Attaching again would have needed no new message, but the worker makes an attach, and one that is in a long computation would first send its next effect under the old version.

**Waiting for the answer matters for URLs.** Without it, a stalled link could deliver a request that was admitted with the old URL after `rotate-url` had returned. For the
same reason an attach now drops a revoked user's stream. Revoking used to cut it, and a cut stream still delivers the input that came before, which here is the whole request.

The cost is that these commands now take as long as a link takes to time out if an anchor is paused, and wait for the journal. The leader's own word still reaches the other anchors at once.

## Children

| Option | Verdict |
|---|---|
| Blank secrets, as for forks | Safe, but no command can come between a child's start and its first call, so sub-agents could never act for the user. |
| Look the parent's up when they are needed | No copies, but a child's version must rise when an ancestor changes, is removed or is replaced by a rescue, and must survive a change of leader. That needs a stored number for each child anyway. |
| **A copy in the child's record, marked as inherited** | Anchors need no notion of families. Chosen. |

One function brings a subtree into line with its root. It runs when a secret is set or removed, when a child gets or loses its parent, and at a new leader's start for each
program that has an access. That last run also finishes what a dead leader had half saved, and gives children that 0.3.0 stored their parents' secrets.

An orphan's copies become blank. Keeping them would let a user's token outlive `rm` of that user's program, and dropping them would be the first bug again.

## Not covered

The *cluster's* secrets have no version. An anchor without a leader keeps the last that it was given, as SECURITY.md says. A version for those would make every
program's calls fail at that anchor whenever any secret changed.
