# An upgrade broke a `cp` that was under way, and its room was lost

**Found by** an independent review of [the new `cp`](../copies-and-rewinds.md), which had caused it.

**How it showed.** `upgrade --app` ran during a `cp` of 40 MiB. The copy failed, and the next one had no room in an empty workspace.

**Cause.** New code inherits its predecessor's files from a checkpoint, but the list of unfinished files is in that checkpoint's addendum, which was not read there. So the nameless file kept its room, and nothing knew of it.

**Fix.** That list is inherited too (`Host::inherit_from_addendum`).

**Test.** None in the repository yet. The review's script was run before and after. **Cost.** None.
