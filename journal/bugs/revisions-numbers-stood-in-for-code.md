# Revisions' numbers stood in for code

2027-01-10. Found by an independent review.

**How it showed.** `rollback --rewind` went back two upgrades and dropped every turn of the good release, if a later revision had that release's code. After a bad release had been reverted by a deploy, `--rewind --to 1` succeeded and rewound nothing.

**Cause.** A hand-over was labelled with the newest revision that had its code, and a rollback took the first whose label was not above its target. It also took hand-overs from branches that a rewind had left. A program with the target's code was rewound only if its last hand-over had the number of the revision that was current.

**Fix.** A rollback follows the program's own line of predecessors, and compares code (`rollouts/way_back.rs`). Numbers only say which code is later. See [the design](../which-code-a-program-should-run.md).
The same mistake let a later deploy of old code make a finished rollback act again, under the next leader. A rollout now knows only the revisions from before it.

**Tests.** The three tests whose names begin `a_rewinding_rollback` in `rollback_steps.rs`, and `a_later_deploy_gives_a_finished_rollback_nothing_to_do`.
