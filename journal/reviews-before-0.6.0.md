# Six independent reviews before 0.6.0

Three tried a release build of `b7673eac` for about an hour each. Three more then read the fixes, and tried those for half an hour. All used real processes, and each find had a control.

## The first three

| Part | Finds | What held |
|---|---|---|
| The core | [A stall of up to 49 s](bugs/races-ignored-who-had-the-files.md), which needs two faults | No loss or wrong answer in 526 faults, most of whole nodes, over three mixed storms, a recorder's and five of its own. The last aimed each fault into the failover that the one before had begun. |
| Clients and SDKs | Ten, with no fault. [Five lost state in an upgrade](bugs/an-upgrade-lost-what-no-variable-held.md), one [a timer](bugs/an-upgrade-abandoned-a-debounced-function.md), [three changed it](bugs/an-upgrade-gave-values-that-the-new-code-never-has.md), and [one said `not-sent` of a change that was made](bugs/not-sent-after-a-redirect.md). | 2,050 turns and 240 upgrades of agents with OpenAI's SDKs, through 69 faults. |
| The operator's tools | Eleven, with no fault. The worst [revived programs that had failed before a release](bugs/a-rollback-revived-a-program-that-had-failed-before.md), and [rewound one at the step from 0.5.0](bugs/the-step-from-0.5.0-rewound-a-program.md). | 560 random commands against a model, 1,680 by three operators at once, eight restored backups, and three steps from 0.5.0. |

All three mixed storms ended in `FAIL`. Ten 503s came late during faults, and three commands took over 30 s, of which two were first deploys on full cores. Four breaches were the checker's, which was mended and read by somebody else. One `trace` rightly could not read turns as an executor died. **One breach is not explained:** four turns ran under a quota of three, 2.5 s after a new leader had set it. Twenty aimed tries held.

## The reviews of the fixes

They found fifteen more. Eight were new, and were made by the fixes.

| Fixes | Made by them | Left by them |
|---|---|---|
| [Upgrades](bugs/an-upgrade-lost-what-no-variable-held.md) and calls | Five, among them a start that died, one that took 38 s, and old routes in new code | Three losses of state, and `not-sent` after a `PATCH` and a 302 |
| [Floods](a-flooded-program.md), silent anchors and [memory](reserving-memory.md) | A busy program refused everybody, an idle raw connection was reset, and [a sleeper never woke](bugs/a-sleeper-claimed-its-whole-workspace.md) | A move let a flood in |
| Going back | | A stored rollback of 0.5.0 took a program's limits, and a second rewind did not name a file |

Each has a fix, which no further review has tried.

## Storms after the fixes

On `e61bec15`, the recorder passed seeds 9211, with power cuts, and 9212, with strict programs and TLS. Two mixed storms failed through faults of the checker.
In 9201 the backup had caught a quota of no turns, so no restored program could be read. The storm now lifts those quotas.
In 9202 six answered records seemed lost, though all were in every later snapshot. `check_back.py` orders records by the guest's clock, which stands still while a program is paused. **That is not mended.** It should take the client's own times as a lower bound.

## Leads that nobody has followed

- Two resuming requests got the final 502, and began about 2 s later. One ended after its user's next request.
- A left fork twice failed to rebuild its console 4 s after a key's rotation, since a layer was gone.
- After an executor is killed, `status` says for some seconds that every journal node is catching up.
- `status` says that memory is nearly full, and requests are refused, at 15 to 40% of real use, since whole heaps are reserved. By reading, one large restored program can make its app's later starts wait.
- `retry` ignores a canary's higher `memory`. A left fork counts against `--programs`. By reading, `upgrade --app` can report a later command's counts as its own.
- By reading, a rewind does not bring back an alarm that was cancelled, if its id was then used again and fired.
- If code that was rolled back is deployed again and never rolled out, a later `rollback --rewind` can make it current. `rollback --rewind` does not name the files of `cp` that it discards.
- A kept reference to a constant becomes a copy once that constant is edited, so `plan is PRO` turns false. By reading, a variable that begins as `None` may change its annotated type unrefused, and a dry run may propose `restart` for a loop that has a job in hand.
- By reading, the npm client's `fetch` also says `not-sent` after a redirect.
- Flask's `app.run(host="0.0.0.0")` dies on a UDP socket.

Nobody tried clock skew, zones, Go's SDK under faults, browsers, or a backup of a store with [packed names](packs-of-names.md).
