# Commands undid each other

2027-01-10. Found by an independent review.

**How it showed.** A canary ended an unfinished rollback, so busy programs kept the bad code for good. A finished rollout took back the memory that `retry` had raised. The dashboard's Promote shipped a canary that had been deployed while its dialog was open.

Looking for the same mistake found five more. `upgrade --app --keep-code` ended a rollback or an upgrade too, and so did the rollback of a canary. An `upgrade NAME` that was refused, or a `rewind` within the same code, took the program out of its rollback. Ten deploys pushed out the revision that a rollback had yet to take away.

**Cause.** An app had one slot for a rollout, and a program one flag that excused it from all of that. Each command had to remember to set the flag, and set it before it knew its outcome. A promotion named no revision.

**Fix.** Rollouts lie over each other, and a program's overrides of its code, its limits and its memory are saved in the commit that makes the change. A promotion may name the revision that its caller has seen. See [the design](../which-code-a-program-should-run.md).

**Tests.** All of `controller/src/cluster/tests/rollouts_together.rs`.
