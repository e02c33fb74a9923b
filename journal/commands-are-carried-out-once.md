# Commands are carried out once

**The problem.** The command line repeated a call until it had an answer, and each command was only made safe to carry out twice in a row. That is not enough when
the two are not in a row: [a late try undid later commands](bugs/a-late-try-undid-later-commands.md). The cure had to cover every route, hold across leaders,
leave 0.4.0's command line and `curl` working, and protect a cluster that is still at format level 2.

Only the last option was built. The others were rejected on paper.

| Option | |
|---|---|
| Reset a socket that is given up | Narrows it. A proxy, a follower or a paused leader's buffer still has the bytes. |
| A deadline in each try | Rests on clocks, and a try can be overtaken well within any deadline that allows for a slow upload. |
| A table of ids and outcomes in the leader | Lost with the leader, which is when most repeats happen. Outcomes hold tokens and URLs. An id cannot stop the try of a command that was interrupted and run again. |
| The same table as a new record | Needs level 3, and a second write for each command. |
| **Receipts in the audit log** | The log is already saved with each change, ordered across leaders, mirrored by followers and bounded. |

**The design** is in `cluster/teams/once.rs`. A try has an id and a stamp, which is the last saved serial that its caller has heard of.

- The stamp stops late tries. It must be no older than the last entry for the command's target, refused ones included, since a refusal lets a caller move on too.
  It must be a *saved* serial, because the next leader reuses the others.
- The id stops repeats by a caller that is still there, and has got a fresh stamp.
- There is no call to fetch a stamp. A first try carries 0, or what the last answer brought, and a refusal brings the right one. So a 0.4.0 controller, which ignores the headers, needs no special case.

**A receipt does not prove that its change was saved.** A commit that is full may take the entry and leave the change to the next. The first design answered every
repeat with success, which could have confirmed a `token revoke` that was lost. So a repeat sets the same value again unless another command has come between, and a rotation's receipt
holds the generation that it made. A `start` whose program is gone is refused, since the program may have run.

**The first version had three holes,** which an independent review of the fix found. A repeated `stop` with no `id` ended the name's next program, and a repeated `upgrade` installed a later
deploy. So a receipt holds the program's id, and the revision. A fork that a lifetime had removed was made again, since only commands leave receipts. So a fork's receipt is completed when it is made.
`cp` had no target, because the host knows a repeat, but the late try of an interrupted `cp` is no repeat, and it overwrote a later one. A program's files are now a target.

**The receipt is text at the end of the entry's `call`.** A field would be cleaner, but a 0.4.0 leader would drop it when it rewrote the page.

**Costs.** A command whose target is in the log, and that looks nothing up first, takes one more round trip and commit. N commands that race for one target take up to N tries each.
Each controller indexes up to 32,768 receipts.

**Limits.** A repeat that comes after 16,000 later changes of its kind counts as new, though a late try is still refused. Callers that send no headers, or reach a controller of 0.4.0, are as they were.
A command that ended with no answer may still take effect, until its target is next changed. A repeat of an `upgrade` that failed tries it again.
